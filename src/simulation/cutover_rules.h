// The promises about when a cutover may happen. They judge by what the models and nodes really are.
#pragma once

#include <deque>

#include "simulation/simulated_node.h"

namespace genpin::simulation {

// Each is called at a commit, with the record that it replaces.
void CheckFitToServe(World& world, const pb::Record& before);
// `seen` are the statuses that etcd gave the controller. A copy counts if it was held at or after `since`.
void CheckCopies(World& world, const pb::Record& before, const LiveNodes& seen,
                 const std::deque<SimulatedNode>& lives, Instant since);

}  // namespace genpin::simulation
