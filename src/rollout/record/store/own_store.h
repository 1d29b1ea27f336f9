// Whether a store is the one that the cluster lives on, and not another cluster's or an old copy.
//
// These go by its content, and identity.h tells a copy that is level. A controller also commits only a
// generation whose very claim is in its own store, and a verdict counts only beside that claim: see
// StoreLayout::GiveVerdictOn.
#pragma once

#include "absl/status/status.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// The NOT_FOUND for a store that holds no cluster, while etcd holds `cluster`.
absl::Status StoreWithoutCluster(std::string_view cluster);

// INVALID_ARGUMENT if the store is another cluster's, and NOT_FOUND if it is none's.
absl::Status CheckOwnStore(const StoreLayout& catalog, const pb::Record& record);
// The same, and FAILED_PRECONDITION if it is behind the record, or has gone its own way. A store that has
// lost the floor's claim or its markers, but not both, passes, and so can be repaired.
absl::Status CheckCurrentStore(const StoreLayout& catalog, const pb::Record& record);
// The same check for every model, and for the lineup. `state` must have the record of `default`.
absl::Status CheckCurrentStore(const StoreLayout& catalog, const ClusterState& state);
// Whether one of those found the store at fault, and did not merely fail to read it.
bool IsWrongStore(const absl::Status& status);

}  // namespace genpin
