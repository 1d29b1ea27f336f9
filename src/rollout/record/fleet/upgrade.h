// A cluster in mid-upgrade. A gateway can use only the replicas that speak its version of the frames.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "rollout/record/cluster_state.h"

namespace genpin {

// The newest version that it speaks, which is a gateway's only one.
uint32_t FramesOf(const pb::NodeStatus& node);
bool Speaks(const pb::Member& member, uint32_t frames);

// The gateways that a commit would leave without a shard that they have now, in words that complete
// "waiting for ...". Empty if there are none.
std::string Stranded(const LiveNodes& nodes, const pb::Record& record);

struct UpgradeStep {
  // Nodes of an earlier release than this build that may all be restarted now. Every answer stays complete,
  // unless the cluster has only one copy of each shard or one gateway.
  std::vector<std::string> next;
  // If there are none while such nodes run: why, in words that complete "waits for ...".
  std::string waits_for;
};

// Replicas go first, since they still speak the earlier frames. So every gateway can use every replica
// throughout.
UpgradeStep NextUpgradeStep(const LiveNodes& nodes, const Plans& plans, const pb::Record& record);

}  // namespace genpin
