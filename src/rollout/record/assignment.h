// Which shards a replica holds. Generations with the same number of shards share one layout. No I/O.
#pragma once

#include <cstdint>
#include <vector>

#include "genpin/internal/control.pb.h"

namespace genpin {

uint32_t ShardCount(const pb::GenerationRef& generation, const pb::ClusterConfig& config);
// The serving generation's, or else the staged one's, or else the cluster's first.
uint32_t ShardCount(const pb::Record& record);

// Empty if the replica has no part in that layout.
const pb::Assignment::Layout& LayoutOf(const pb::Assignment& assignment, uint32_t shard_count);
// Its own and those that it is handing over, ascending.
std::vector<uint32_t> HeldShards(const pb::Assignment& assignment, uint32_t shard_count);

// Whether an operator has asked for the replica's shards to move elsewhere.
bool IsDrained(const pb::Record& record, const pb::Member& member);

}  // namespace genpin
