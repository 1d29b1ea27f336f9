// Hands out unchanging pictures of a state that keeps changing, at a cost that goes by the changes and not by
// the size of the cluster.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

// A snapshot that nobody holds any longer is brought up to date and handed out again. Not thread-safe, but
// any thread may read a snapshot and let it go, even after this object is gone.
class StateSnapshots {
 public:
  void Apply(const Etcd::Entry& change);
  void SetAlarms(std::vector<std::string> alarms);

  const ClusterState& present() const { return present_; }
  // It differs from a pointer that the caller still holds exactly if there has been a change since that one.
  std::shared_ptr<const ClusterState> Take();

 private:
  struct Copy {
    ClusterState state;
    absl::flat_hash_map<std::string, std::optional<std::string>> missed;  // the last value of each key
    std::atomic<bool> lent = false;
  };

  ClusterState present_;
  std::vector<std::shared_ptr<Copy>> copies_;
  std::shared_ptr<const ClusterState> current_;  // null after a change
};

}  // namespace genpin
