// Keeps a node's copy of the takedown list current.
//
// A gateway also scouts: it reads the versions that are stored but not yet in force, and says so in its
// status. A command waits for that before it binds the gateways. The gateway then applies what it has read,
// so a store that fails in between does not stop it. Scouting has its own thread, as it may hang on such a
// store.
#pragma once

#include <thread>

#include "absl/synchronization/mutex.h"
#include "roles/node/context.h"
#include "rollout/record/takedowns/takedown_lookahead.h"

namespace genpin {

class TakedownFollower {
 public:
  TakedownFollower(NodeContext& node, StoreLayout catalog);

 private:
  TakedownLog Log() const;
  TakedownLookahead Ahead();
  void Follow(const std::stop_token& stop);
  absl::StatusOr<Takedowns> Reach(const TakedownKey& wanted, const Takedowns& known);
  bool JudgeBranch(const Takedowns& known, const TakedownKey& bound);
  void Scout(const std::stop_token& stop);
  absl::Status ReadAhead();
  absl::Status CheckStore() const;

  NodeContext& node_;
  const StoreLayout catalog_;
  absl::Mutex mutex_;
  TakedownLookahead ahead_ ABSL_GUARDED_BY(mutex_);
  std::jthread follower_;
  std::jthread scout_;
};

}  // namespace genpin
