#pragma once

#include <cstdint>

#include "absl/status/status.h"
#include "base/environment.h"
#include "io/etcd/etcd.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// Creates the cluster in the store and its record in etcd, unless they exist. A size of 0 accepts
// whatever exists. Fails with INVALID_ARGUMENT if `replicas` differs from the cluster's or etcd belongs to
// another cluster, and leaves it to `genpin recover` to replace a record that etcd has lost.
absl::Status EnsureCluster(Etcd& etcd, const StoreLayout& catalog, Environment& environment, uint32_t shards,
                           uint32_t replicas);

}  // namespace genpin
