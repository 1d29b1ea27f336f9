#pragma once

#include <string>

#include "roles/controller/items/item_room.h"
#include "rollout/items/item_log.h"

namespace genpin {

// Prices the run's newest generation by what the store has of it. It leaves out what it cannot read, since
// a replica checks again as it loads.
UnloadedRun MeasureRun(Etcd& etcd, const ItemLog& log, const ClusterState& state, const pb::ItemLogHead& head,
                       const std::string& run);

}  // namespace genpin
