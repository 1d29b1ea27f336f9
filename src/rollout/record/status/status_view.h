// The cluster's state as people see it, in a terminal and on the status page.
#pragma once

#include <string>

#include "genpin/internal/control.pb.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

pb::ClusterStatus BuildStatus(const ClusterState& state, const ModelName& model);

// Unlike ToJson, this also writes fields that are zero or empty.
std::string StatusJson(const pb::ClusterStatus& status);

// A few lines for a terminal.
// A line for each model and each route.
std::string ModelsText(const pb::ClusterStatus& status);
std::string StatusText(const pb::ClusterStatus& status);

// A held generation goes last for memory. The controller then waits for nodes, but the hold stands.
bool IsHeldWithoutMemory(const pb::Record& record, const LiveNodes& nodes);

// Any node's status of the generation that tells of its manifest, or else an empty one.
const pb::GenerationStatus& Described(const LiveNodes& nodes, const pb::GenerationRef& generation);

}  // namespace genpin
