// Drops the changed values that a later object of the stream has replaced. The stream then grows with the
// number of values that were ever changed, and not with how often they were.
//
// Its packs are right only in a log that has those later objects. So it goes only by what it has known of for
// longer than a copy of the store may take: any backup that has such a pack also has them.
#pragma once

#include <cstdint>
#include <deque>

#include "base/clock.h"
#include "rollout/items/item_packer.h"

namespace genpin {

struct CompactionLimits {
  uint64_t pack_bytes = kMostBytesOfChanges;
  size_t values_in_memory = 3'000'000;  // for more it reads the stream several times
};

// Not thread-safe.
class ChangeCompactor {
 public:
  ChangeCompactor(ItemLog log, Duration grace, CompactionLimits limits = {})
      : log_(log), grace_(grace), limits_(limits) {}

  // Call now and then, also while another controller compacts.
  void Look(const pb::ItemLogHead& head, Instant now);
  // Writes packs, if the stream has doubled since it last did. The trimmer deletes what they replace.
  absl::Status Compact(const pb::ItemLogHead& head);

 private:
  struct Seen {
    Instant at;
    uint64_t position = 0;
  };

  const ItemLog log_;
  const Duration grace_;
  const CompactionLimits limits_;
  std::deque<Seen> seen_;  // within the grace
  uint64_t aged_ = 0;
  uint64_t compacted_bytes_ = 0;
};

}  // namespace genpin
