// Whether a node may join the cluster that etcd holds, before its own store has confirmed that cluster.
//
// etcd's word alone is not enough. A node that is meant for a second cluster, but was given the first one's
// etcd, would copy the first one's shards from peers, and then be unable to read any later generation. So a
// store that answers decides. While the store is away, the node needs other evidence that it belongs there.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "absl/synchronization/mutex.h"
#include "base/clock.h"
#include "genpin/internal/control.pb.h"

namespace genpin {

// Thread-safe. No I/O and no clock.
class JoinCheck {
 public:
  // A store that has said nothing for this long is taken to be away.
  static constexpr std::chrono::seconds kStorePatience{2};

  // `remembered` is the cluster that the node's data directory names, and is empty for a new node.
  JoinCheck(std::string remembered, std::string_view store_url);

  // Takes the outcome of each reading of the store's settings, which was asked for at `began`.
  void HearStore(const absl::StatusOr<pb::ClusterConfig>& config, Instant began);

  // `record` and `store_url_digest` are etcd's. False means that the store is yet to be heard, so the caller
  // has it read and asks again. An error says why the node may not join as things stand.
  absl::StatusOr<bool> MayJoin(const pb::Record& record, const std::optional<std::string>& store_url_digest,
                               Instant now);

 private:
  const std::string remembered_;
  const std::string store_url_digest_;

  absl::Mutex mutex_;
  // When etcd first showed a cluster. An earlier reading of the store may be from before its founding.
  Instant first_asked_ ABSL_GUARDED_BY(mutex_) = Instant::max();
  std::optional<absl::StatusOr<pb::ClusterConfig>> stored_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
