// Which nodes a local cluster has: their names, zones, addresses and command lines.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "absl/status/status.h"
#include "base/file.h"
#include "commands/local_cluster/ports.h"
#include "genpin/internal/local_cluster.pb.h"

namespace genpin {

// Adds the flag to the node's command line, or changes its value. False if it had that value already.
bool SetFlag(const std::string& flag, const std::string& value, pb::LocalNode& node);

// Adds nodes to a description. It starts nothing. Its arguments must outlive it.
class Layout {
 public:
  Layout(Path directory, Ports& ports, pb::LocalCluster& cluster)
      : directory_(std::move(directory)), ports_(ports), cluster_(cluster) {}

  // Adds SeaweedFS, and makes it the cluster's store.
  absl::Status AddStoreServer();
  absl::Status AddEtcd();
  // Controllers, gateways or replicas, after the store and etcd.
  absl::Status AddNodes(std::string_view role, uint32_t count);

 private:
  // The next node of `role`, in the next zone, with an address for each kind of port.
  absl::StatusOr<pb::LocalNode*> NewNode(std::string_view role);
  absl::StatusOr<std::string> NewAddress();

  const Path directory_;
  Ports& ports_;
  pb::LocalCluster& cluster_;
};

}  // namespace genpin
