// What a replica lists for the gateways. All of them hear of each change, so a rollout must cause none.
#pragma once

#include <string>

#include "genpin/internal/control.pb.h"

namespace genpin {

// Its Member, serialized, which names only the floor's ready shards. If those are the same as the ones in
// `listed`, of an earlier floor, this returns `listed`. Gateways ask the replicas that they use about later
// generations.
std::string ListingOf(const pb::NodeStatus& status, const std::string& listed);

}  // namespace genpin
