#pragma once

#include <cstdint>

#include "roles/gateway/lane.h"
#include "roles/gateway/replica_set.h"
#include "roles/gateway/round.h"

namespace genpin {

// Settles `shard` in every round of `wave`. It sends one frame to one replica, fails over if that
// fails, hedges if it is late, and gives each round up at its time. Every copy names the wave's
// generation. Call on the lane's thread.
void AskShard(ShardLane& lane, ReplicaSet& replicas, uint32_t shard, const Wave& wave);

}  // namespace genpin
