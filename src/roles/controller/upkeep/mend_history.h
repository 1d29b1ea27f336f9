#pragma once

#include "absl/status/status.h"
#include "io/etcd/etcd.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/store/inventory.h"

namespace genpin {

// Brings the record's history up to the store's, after etcd was restored. It takes many calls, so it is no
// job for the rollout's thread.
absl::Status MendHistory(Etcd& etcd, const StoreLayout& catalog, const pb::Record& seen);

// Tells the nodes, through the record, of the highest generation that is forgotten.
absl::Status AnnounceForgotten(Etcd& etcd, const pb::Inventory& inventory, const ModelName& model,
                               const pb::Record& seen);

// Gives the record the store's lineup, if that is newer, as after etcd was restored or a command was killed.
// Gives the store the record's, if it has lost that.
absl::Status MendLineup(Etcd& etcd, const StoreLayout& catalog, const pb::Record& seen);

// Brings the drained names of the record and of the store together. See stored_drains.h.
absl::Status MendDrains(Etcd& etcd, const StoreLayout& catalog, const ClusterState& state);

// Once either the record or the store says that earlier releases are locked out, has the other say so too.
absl::Status MendFormat(Etcd& etcd, const StoreLayout& catalog, const pb::Record& seen);

// The value of keys::RollbackTargets.
pb::GenerationIds DescribeRollbackTargets(const pb::Inventory& inventory, const ModelName& model);

}  // namespace genpin
