// Measures how long generations serve, and how long releases have waited, by one process's boot clock.
//
// The inventory has a lower bound of each such time. Whoever has read one knows when it began at the latest,
// and can later store a higher bound. So the times outlast their controllers, no two controllers count one
// hour twice, and no date is compared with another. Hours in which no controller runs do not count.
#pragma once

#include <cstdint>
#include <map>

#include "base/clock.h"
#include "genpin/internal/inventory.pb.h"

namespace genpin {

// Not thread-safe.
class Stopwatches {
 public:
  // The generation was a floor at that time. Call it often: service counts up to the last such call.
  void SawServing(uint64_t id, Instant now);
  // Call once `inventory` is known to be stored.
  void Read(const pb::Inventory& inventory, Instant now);
  // Raises the inventory's times to what has been measured.
  void Write(pb::Inventory& inventory, Instant now) const;

 private:
  struct Service {
    Instant began;
    Instant last_seen;
  };

  std::map<uint64_t, Service> services_;  // by generation
  std::map<uint64_t, Instant> releases_;  // when each happened at the latest, by InventoryEntry::release
};

}  // namespace genpin
