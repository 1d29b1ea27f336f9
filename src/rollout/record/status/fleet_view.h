// The fleet by zone and by set, which stays short however many nodes there are.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "genpin/internal/control.pb.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

// Gives each of the status's nodes its state, and adds the zones, the sets and what placement waits for.
// `status` must already list the nodes of `state`.
void AddFleet(const ClusterState& state, const pb::Record& record, pb::ClusterStatus& status);

// The first few, and how many more there are.
std::string SomeNames(const std::vector<std::string_view>& names);

}  // namespace genpin
