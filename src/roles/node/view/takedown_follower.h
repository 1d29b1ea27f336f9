// Keeps a node's copy of the takedown list current.
//
// A gateway also scouts: it reads the version that the leader offers, builds its list, and says so in its
// status. The leader waits for that before it binds the gateways. The gateway then applies what it has built,
// so neither a long list nor a store that fails in between stops it. What its store does not give in time, it
// copies from the nodes that the leader names. Following, scouting and relaying each have a thread, as the
// first two may hang on such a store.
#pragma once

#include <atomic>
#include <thread>

#include "absl/functional/function_ref.h"
#include "absl/synchronization/mutex.h"
#include "roles/node/context.h"
#include "rollout/record/takedowns/takedown_log.h"

namespace genpin {

class TakedownFollower {
 public:
  TakedownFollower(NodeContext& node, StoreLayout catalog);

 private:
  using StepReader = absl::FunctionRef<absl::StatusOr<std::vector<TakedownStep>>(const TakedownKey& known)>;

  TakedownLog Log() const;
  Takedowns Applied() const { return node_.serving.Get(&Serving::Terms::takedowns); }
  Takedowns Ahead() const { return *node_.takedowns_read.load(); }
  bool Lacks(const TakedownKey& key) const { return Applied().Lacks(key) && Ahead().key() != key; }
  void Apply(Takedowns list, const ClusterView::Shared& heard) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void ApplyIfRead(const TakedownKey& in_force, const ClusterView::Shared& heard)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void SetAhead(Takedowns list) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Does all that needs no reading, and returns what it went by.
  ClusterView::Shared Settle();
  // Builds that list, and applies it if it is in force. Does nothing if another thread is quicker.
  absl::Status Obtain(const TakedownKey& key, bool in_force, StepReader read);
  absl::Status ReadFromStore(const TakedownKey& key, bool in_force);

  void Follow(const std::stop_token& stop);
  absl::Status Reach(const TakedownKey& wanted);
  bool JudgeBranch();
  void Scout(const std::stop_token& stop);
  absl::Status ReadAhead();
  absl::Status CheckStore() const;
  void Relay(const std::stop_token& stop);

  NodeContext& node_;
  const StoreLayout catalog_;
  // Held to change either list, and while one is built, since there may be no memory for two. Never during
  // I/O.
  absl::Mutex mutex_;
  // Whether it has once had the list that etcd named. Until then its store may be an old copy, from which it
  // would later take permits. So no peer helps it to start.
  std::atomic<bool> started_ = false;
  std::jthread follower_;
  std::jthread scout_;
  std::jthread relay_;
};

}  // namespace genpin
