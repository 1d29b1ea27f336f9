#pragma once

#include <string>

#include "rollout/conversion/conversion.h"

namespace genpin {

// The settings of a store from before 0.7.0 have no checksum and no spare, so a wrong digit in them would
// become a recovered cluster's. This sets them right by what else the store has: the id by its sealed
// takedowns and rosters, the shards by the serving manifest, and the times by the values that all those
// releases wrote. Nothing tells the number of replicas, on which no answer depends.
//
// Call it before a recovery. Returns what it has changed, for the operator, or nothing.
absl::StatusOr<std::string> ConfirmOldSettings(const StoreLayout& catalog);

// Stores the settings in a format that earlier releases refuse. They would else take a store that has lost
// its etcd for their own, and clean it up without knowing what is kept.
absl::Status LockSettings(const Conversion& conversion);

}  // namespace genpin
