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

// Stores again the markers of earlier floors, and the claims that the log of generations still needs, if
// they are lost. The clean-up would else take those generations' files for unused, or forget a rollback.
// The call for `default` also does what needs no record, for every model in the store.
absl::Status RestoreLostRecords(const StoreLayout& catalog, const ModelState& state);

}  // namespace genpin
