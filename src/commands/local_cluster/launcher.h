#pragma once

#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/status.h"
#include "base/file.h"
#include "commands/local_cluster/ports.h"
#include "genpin/internal/local_cluster.pb.h"

namespace genpin {

using LocalNodes = std::vector<pb::LocalNode*>;

LocalNodes AllNodes(pb::LocalCluster& cluster);

// Starts nodes of a local cluster in the order in which they need each other, and keeps
// cluster.json current. Its arguments must outlive it.
class Launcher {
 public:
  Launcher(Path directory, const Ports& ports, pb::LocalCluster& cluster)
      : directory_(std::move(directory)), ports_(ports), cluster_(cluster) {}

  // Returns when each answers on its port, which needs no other node to be well.
  absl::Status Start(const LocalNodes& nodes);
  // If etcd is empty and the cluster's own store is not, does what `genpin recover` does.
  absl::Status RecoverLostRecord();
  // Returns when the cluster lists each gateway and replica, and has given each replica its shards.
  absl::Status AwaitJoined(const LocalNodes& nodes, absl::Duration timeout);

 private:
  using Port = const std::string& (pb::LocalNode::*)() const;

  absl::Status SpawnAll(const LocalNodes& nodes, const std::vector<std::string>& more_args = {});
  absl::Status StartEtcd(const LocalNodes& members);
  absl::Status AwaitHttp(const LocalNodes& nodes, Port port, std::string_view path);

  const Path directory_;
  const Ports& ports_;
  pb::LocalCluster& cluster_;
};

}  // namespace genpin
