// How many nodes a cutover needs, and who is missing.
#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "rollout/record/cluster_state.h"

namespace genpin {

// For each group, how many of its nodes must be ready.
using Quorum = std::vector<size_t>;

Quorum OneOfEach(const std::vector<Group>& groups);
Quorum Everyone(const std::vector<Group>& groups);
// Two copies of each staged shard that has two or more now, so that one more death still costs no answer.
// Under another shard count, a shard that has one machine left may go without while a serving shard does.
Quorum KeepingSpares(const LiveNodes& nodes, const pb::Record& record);
// Of so many gateways, how many a rollout may go without: one in ten, rounded down. Among a hundred there is
// always one that is starting or stuck, and the others can take its callers.
inline size_t DispensableGateways(size_t gateways) { return gateways / 10; }
// What a cutover needs once it stops waiting for everyone: those spares, half of each group, and the gateways
// that serve now and are still on their way to the staged generation, but for the dispensable ones. Those
// must also keep each shard that they can reach now.
Quorum WithoutStragglers(const LiveNodes& nodes, const pb::Record& record);

// Whether the node cannot load a shard of its own, of the floor or of the staged generation.
bool IsCramped(const pb::NodeStatus& node, const pb::Record& record);
// Whether such a node is handing this shard over. The staged copy may then be dropped at any moment, to make
// room.
bool IsInTheWay(const pb::NodeStatus& node, const pb::Record& record, uint32_t shard);
// What a commit may count on: the nodes in reach, without such copies.
LiveNodes Dependable(const LiveNodes& nodes, const pb::Record& record);

// The floors and canaries of all models: the record's, and the others' as far as the nodes know them.
std::vector<pb::GenerationRef> AllThatServe(const LiveNodes& nodes, const pb::Record& record);

// The nodes whose release cannot read the staged generation, in words that complete "waiting for ...".
// Empty if there are none.
std::string CannotRead(const LiveNodes& nodes, const pb::Record& record);

// Who is not ready on `generation`, and the first problem that one of them reports, in words that
// complete "waiting for ...". Empty if every group has its quorum.
std::string Lacking(const std::vector<Group>& groups, const pb::GenerationRef& generation,
                    const Quorum& quorum);

}  // namespace genpin
