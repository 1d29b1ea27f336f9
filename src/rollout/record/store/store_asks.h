// Lets a process show that an address which the cluster does not know leads to its store, as another mount
// point or a proxy does. One side writes a token that no copy can have yet, and the other looks for it once.
//
// Whoever may write to the store writes the token itself, so that a replica which is filled from the store
// cannot pass. A node may only be allowed to read, and has the leader write it.
#pragma once

#include <cstdint>
#include <set>
#include <string>

#include "absl/status/status.h"
#include "base/environment.h"
#include "io/etcd/etcd.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// The addresses of all but commands are recorded.
enum class Asker : uint8_t { kCommand, kController, kNode };

// Whether the store is the leader's. An error if no leader answers within seconds.
absl::StatusOr<bool> AskLeader(Etcd& etcd, const StoreLayout& catalog, Environment& environment, Asker asker);

// The leader's part. Not thread-safe.
class AskAnswerer {
 public:
  AskAnswerer(Etcd& etcd, StoreLayout catalog) : etcd_(etcd), catalog_(catalog) {}

  // `record` is called for an address that has passed, and the ask waits until `state` lists it.
  absl::Status Answer(const ClusterState& state, absl::FunctionRef<absl::Status(const std::string&)> record);

 private:
  Etcd& etcd_;
  const StoreLayout catalog_;
  std::set<std::string> written_;  // tokens
};

}  // namespace genpin
