// Whether the replicas have memory for more added items. No I/O and no clock.
#pragma once

#include <cstdint>
#include <deque>

#include "absl/status/status.h"
#include "base/clock.h"
#include "genpin/internal/item_log.pb.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

// A replica reports the items that it holds as memory that no generation can have. They may take what is left
// beside a generation of each model and one more, so that no addition keeps the next one from loading.
class ItemRoom {
 public:
  // Counts the change in, unless it returns RESOURCE_EXHAUSTED.
  absl::Status Take(const ClusterState& state, const pb::ItemChange& change, Instant now);

 private:
  struct Taken {
    Instant at;
    uint64_t divided = 0;     // bytes, among the shards
    uint64_t everywhere = 0;  // on each replica
  };
  std::deque<Taken> unreported_;
};

}  // namespace genpin
