#pragma once

#include "rollout/record/cluster_state.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// Gives each model of the lineup a record, from what the store has of it, and removes the keys of deleted
// ones. So a new model and one that etcd has lost are set up alike. `state` must have the record of
// `default`.
absl::Status KeepModelRecords(Etcd& etcd, const StoreLayout& catalog, const ClusterState& state);

// Stores the marker of a model's acknowledged fence again, if the store has lost it. Otherwise the model
// would go back to an older generation when etcd is lost. Deletes higher markers that another cluster has
// left.
absl::Status KeepMarker(const StoreLayout& catalog, const pb::Record& record);

// Stores the claim of a model's canary again, if the store has lost it. It could else not be promoted.
absl::Status KeepCanarysClaim(const StoreLayout& catalog, const pb::Record& record);

}  // namespace genpin
