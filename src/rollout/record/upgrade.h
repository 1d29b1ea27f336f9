// A cluster in mid-upgrade. A gateway can use only the replicas that speak its version of the frames.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "rollout/record/cluster_state.h"

namespace genpin {

inline uint32_t FramesOf(const pb::NodeStatus& node) { return node.member().release().frames(); }

// The gateways that a commit would leave without a shard that they have now, in words that complete
// "waiting for ...". Empty if there are none.
std::string Stranded(const LiveNodes& nodes, const pb::Record& record);

// Nodes of an earlier release than this build that may all be restarted now, with every answer complete.
// Gateways follow the replicas, so that each release's replicas carry about their share of the traffic.
std::vector<std::string> UpgradeNext(const LiveNodes& nodes, const pb::Record& record);

}  // namespace genpin
