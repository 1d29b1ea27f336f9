// The etcd members of a local cluster.
#pragma once

#include "absl/status/status.h"
#include "genpin/internal/local_cluster.pb.h"

namespace genpin {

bool HasEtcdData(const pb::LocalNode& member);

// A member that lost its disk has forgotten its votes, so it must join as a new one. This removes
// the old one and announces the new, through `other`. Call it again after a failure.
absl::Status ReplaceEtcdMember(const pb::LocalCluster& cluster, const pb::LocalNode& member,
                               const pb::LocalNode& other);

}  // namespace genpin
