// The parts of `genpin status` that describe the fleet.
#pragma once

#include <string>

#include "genpin/internal/control.pb.h"

namespace genpin {

// Such as "994 live, in 16 sets of 61 to 63".
std::string ReplicasText(const pb::ClusterStatus& status);

// Paragraphs on the zones and the sets, each with a blank line before it. A small fleet's has every copy.
std::string FleetText(const pb::ClusterStatus& status);

}  // namespace genpin
