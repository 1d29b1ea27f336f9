#pragma once

#include <cstdint>

#include "absl/status/status.h"
#include "control/catalog.h"
#include "control/environment.h"
#include "control/etcd.h"

namespace genpin {

// Creates the cluster in the store and its record in etcd, unless they exist. A size of 0 accepts
// whatever exists. Fails with INVALID_ARGUMENT if a size differs from the cluster's or etcd belongs to
// another cluster, and leaves it to `genpin recover` to replace a record that etcd has lost.
absl::Status EnsureCluster(Etcd& etcd, const Catalog& catalog, Environment& environment, uint32_t shards,
                           uint32_t replicas);

}  // namespace genpin
