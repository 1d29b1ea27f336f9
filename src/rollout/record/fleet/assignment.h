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
// Its own and, unless it is `cramped`, those that it is handing over. Ascending.
std::vector<uint32_t> HeldShards(const pb::Assignment& assignment, uint32_t shard_count,
                                 bool cramped = false);
bool Holds(const pb::Assignment& assignment, uint32_t shard_count, uint32_t shard);

// The node's ready copies that are not in the assignment.
pb::LetGo LossOf(const pb::NodeStatus& node, const pb::Assignment& assignment, const pb::Record& record);
// Whether a replica with this status is to take the plan's assignment.
bool MayFollow(const pb::NodeStatus& node, const pb::NodePlan& plan, uint32_t usual_shards);

// Whether an operator has asked for the replica's shards to move elsewhere.
bool IsDrained(const pb::Record& record, const pb::Member& member);

}  // namespace genpin
