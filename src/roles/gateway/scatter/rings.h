// The directory's replicas, by the shards that they are to hold, in the order that all gateways agree on.
// See rollout/record/fleet/aperture.h. No I/O and no clock.
#pragma once

#include <cstdint>
#include <vector>

#include "roles/node/node.h"

namespace genpin {

// Shards that have the same holders.
struct Ring {
  uint32_t shard_count = 0;      // 0 for the replicas that have no shards
  std::vector<uint32_t> shards;  // ascending
  ReplicaList copies;
  std::vector<uint32_t> arcs;  // 0 for a copy that etcd no longer lists
};

std::vector<Ring> RingsOf(const ReplicaList& replicas);

}  // namespace genpin
