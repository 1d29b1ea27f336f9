// Which shards a replica holds. Generations with the same number of shards share one layout. No I/O.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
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

// The shards of the layout that the replica is not to hold of this generation, ascending.
std::span<const uint32_t> Waived(const pb::Assignment::Layout& layout, uint64_t generation);
// As the two above, but without those.
std::vector<uint32_t> HeldCopies(const pb::Assignment& assignment, uint64_t generation, uint32_t shard_count,
                                 bool cramped = false);
bool HoldsCopy(const pb::Assignment& assignment, uint64_t generation, uint32_t shard_count, uint32_t shard);
// With either, a shard that the assignment lacks enters it as one that is leaving.
void AddCopy(uint64_t generation, uint32_t shard_count, uint32_t shard, pb::Assignment& assignment);
void WaiveCopy(uint64_t generation, uint32_t shard_count, uint32_t shard, pb::Assignment& assignment);

// The node's ready copies that are not in the assignment. The caller adds the floors.
pb::LetGo LossOf(const pb::NodeStatus& node, const pb::Assignment& assignment, uint32_t usual_shards);
// The highest that the node has heard of.
uint64_t FloorOf(const pb::NodeStatus& node, std::string_view model);
// Whether a replica with this status is to take the plan's assignment.
bool MayFollow(const pb::NodeStatus& node, const pb::NodePlan& plan, uint32_t usual_shards);

// Whether an operator has asked for the replica's shards to move elsewhere.
bool IsDrained(const pb::Record& record, const pb::Member& member);

}  // namespace genpin
