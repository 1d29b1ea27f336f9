#pragma once

#include <string>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "genpin/internal/node.pb.h"

namespace genpin {

// Holds a node's data directory against other processes, and remembers its cluster and shards.
// Not thread-safe.
class DataDirectory {
 public:
  static absl::StatusOr<DataDirectory> Open(const Path& path);

  // Empty if the node has never joined.
  const pb::Identity& identity() const { return identity_; }

  // Writes only on a change, or if the file is gone. If the disk refuses, the next call tries again.
  absl::Status Remember(const std::string& cluster_id, const pb::Assignment& assignment);

 private:
  DataDirectory(File lock, pb::Identity identity) : lock_(std::move(lock)), identity_(std::move(identity)) {}

  File lock_;  // the directory itself
  pb::Identity identity_;
};

}  // namespace genpin
