// A whole cluster as processes on this machine, kept in one directory. Commands on one directory
// take turns.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "genpin/internal/control.pb.h"
#include "genpin/internal/local_cluster.pb.h"

namespace genpin {

// What is left out takes its default in a new cluster, and stays as it is in an existing one.
struct ClusterShape {
  std::optional<uint32_t> shards;
  std::optional<uint32_t> replicas;   // of each shard
  std::optional<uint32_t> hosts;      // replica processes, which share all copies
  std::optional<uint32_t> row_width;  // may be changed in an existing cluster
  std::optional<uint32_t> gateways;
  std::optional<std::string> store;  // a store's URL, or "s3" for a SeaweedFS of the cluster's own
  bool tls = false;
};

// Creates the cluster, or starts whatever is stopped of the one in `directory`. Returns when every
// node has joined, and stops what it started if that fails.
absl::StatusOr<pb::LocalCluster> ClusterUp(const Path& directory, const ClusterShape& shape);

// Starts the named nodes, stopping any that run first. No names means every node that is stopped.
absl::Status ClusterRestart(const Path& directory, const std::vector<std::string>& names);

// Returns the new nodes' names.
absl::StatusOr<std::vector<std::string>> ClusterAdd(const Path& directory, uint32_t replicas,
                                                    uint32_t gateways);

// Brings the shards in cluster.json up to date.
absl::Status ClusterNoteShards(const Path& directory, const pb::ClusterStatus& status);

// Stops every process and keeps all data.
absl::Status ClusterDown(const Path& directory);

}  // namespace genpin
