// What the cluster remembers of its gateways. No I/O and no clock.
//
// One that has lost etcd serves on, so it must be asked for its reports. One that restarts forgets which
// attributes its callers use.
#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "absl/time/time.h"
#include "genpin/internal/leader.pb.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

inline constexpr std::chrono::seconds kUnlistedProbeInterval{5};

// `heard` has the statuses that etcd lists, and the latest replies of the gateways that it does not.
pb::KnownGateways Remembering(const pb::KnownGateways& known, const LiveNodes& heard,
                              const pb::ClusterConfig& config, absl::Time now);

std::vector<pb::Member> Unlisted(const pb::KnownGateways& known, const LiveNodes& listed);
std::vector<std::string> AttributesInUse(const pb::KnownGateways& known, const ModelName& model);

}  // namespace genpin
