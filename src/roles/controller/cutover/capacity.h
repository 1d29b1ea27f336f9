// The CPU that a set of nodes has.
#pragma once

#include <span>

#include "rollout/record/cluster_state.h"

namespace genpin {

// Nodes on one machine share its cores, and none has more than its limit. A node counts once, however
// many of the groups it is in.
double Cores(std::span<const Group> groups);

}  // namespace genpin
