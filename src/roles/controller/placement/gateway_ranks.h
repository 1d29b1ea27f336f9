// Gives each gateway its place on the rings of rollout/record/fleet/aperture.h. No I/O and no clock.
#pragma once

#include "rollout/record/cluster_state.h"

namespace genpin {

// Neighbours use the same replicas, so each zone's gateways are spread evenly. A replica's load, and the
// reports on its reach, then come from all zones in proportion. Each of `gateways` must have a plan.
void RankGateways(const Group& gateways, Plans& plans);

}  // namespace genpin
