// Makes sure that a leader's store is the nodes', and keeps its identity. See
// rollout/record/store/identity.h.
//
// A new leader writes a token, and offers it in the record. It acts once a node has found the token, and none
// denies it that was on the last leader's store. If no node can tell, the address decides. At an address that
// is not recorded, it needs the word of a node at one that is, or else of all nodes: the cluster has then
// moved.
#pragma once

#include <optional>
#include <string>

#include "absl/synchronization/mutex.h"
#include "base/environment.h"
#include "io/etcd/etcd.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/store/store_asks.h"

namespace genpin {

// The checks are thread-safe, and do no I/O.
class IdentityKeeper {
 public:
  // `url` is the controller's --store.
  IdentityKeeper(Etcd& etcd, StoreLayout catalog, Environment& environment, std::string_view url);

  // Its writes to etcd expect `guard`.
  void BeginTerm(Etcd::Entry guard);
  // For a leader, whenever the state changes, and often while IsProven is false.
  void Step(const ClusterState& state);

  bool IsProven(const ClusterState& state) const;
  // OK if it is, FAILED_PRECONDITION if the store is a copy, and UNAVAILABLE for the moment until that is
  // known. While the store takes no token its address decides, so that an outage holds up no
  // acknowledgement, and a store that is full is cleaned up.
  absl::Status CheckMayAct(const ClusterState& state) const;
  // Why another controller had better lead.
  absl::Status Problem() const;

 private:
  absl::Status Keep(const ClusterState& state);
  absl::Status DrawToken();
  absl::Status Prove(const ClusterState& state, const std::string& token, const std::string& address);
  absl::StatusOr<bool> IsAtKnownAddress(const pb::StoreFacts& facts, const std::string& address) const;
  absl::Status Amend(const ClusterState& state, absl::FunctionRef<void(pb::Record&)> change);
  void Swap(const ClusterState& state, const pb::Record& record);

  Etcd& etcd_;
  const StoreLayout catalog_;
  Environment& environment_;
  const std::string url_digest_;
  AskAnswerer asks_{etcd_, catalog_};
  Etcd::Entry guard_;
  Instant offered_at_;
  Instant next_look_;
  Instant next_try_;

  mutable absl::Mutex mutex_;
  std::string token_ ABSL_GUARDED_BY(mutex_);  // empty until it is written
  Instant wanted_at_ ABSL_GUARDED_BY(mutex_) = Instant::max();
  std::optional<std::string> address_ ABSL_GUARDED_BY(mutex_);
  absl::Status outcome_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
