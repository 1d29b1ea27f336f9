// The replicas' addresses in the store, for gateways that etcd tells nothing. A gateway asks each replica
// what it holds, so addresses are all that it needs to follow shards that move.
#pragma once

#include <cstdint>
#include <optional>

#include "absl/status/statusor.h"
#include "genpin/internal/roster.pb.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/store_layout.h"

namespace genpin {

pb::Roster RosterOf(const LiveNodes& nodes, const pb::ClusterConfig& config);

// Makes it the newest in the store, unless it is, and deletes all but the one before.
absl::Status KeepRoster(const StoreLayout& catalog, const pb::Roster& roster);

// The newest, if there is one and its number is not `known`. Updates `known`.
absl::StatusOr<std::optional<pb::Roster>> ReadNewRoster(const StoreLayout& catalog, uint64_t& known);

}  // namespace genpin
