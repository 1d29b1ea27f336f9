// Keeps a node's copy of the takedown list current.
//
// A gateway also scouts: it reads the version that the leader offers, builds its list, and says so in its
// status. The leader waits for that before it binds the gateways. The gateway then applies what it has built,
// so neither a long list nor a store that fails in between stops it. Scouting has its own thread, as it may
// hang on such a store.
#pragma once

#include <optional>
#include <thread>

#include "absl/synchronization/mutex.h"
#include "roles/node/context.h"
#include "roles/node/view/takedown_relay.h"
#include "rollout/record/takedowns/takedown_log.h"

namespace genpin {

// Tells `view` the store's stamp. One that the listing does not show is no sign of a copy.
absl::Status ReadOwnStamp(const StoreLayout& catalog, ClusterView& view);

class TakedownFollower {
 public:
  TakedownFollower(NodeContext& node, StoreLayout catalog);

 private:
  TakedownLog Log() const;
  Takedowns Ahead();
  void SetAhead(Takedowns list);
  void Follow(const std::stop_token& stop);
  absl::StatusOr<Takedowns> Reach(const TakedownKey& wanted, const Takedowns& known);
  bool JudgeBranch(const Takedowns& known, const ClusterView::Shared& heard);
  void Scout(const std::stop_token& stop);
  absl::Status ReadAhead();
  absl::Status CheckStore() const;

  NodeContext& node_;
  const StoreLayout catalog_;
  absl::Mutex mutex_;
  Takedowns ahead_ ABSL_GUARDED_BY(mutex_);  // what the status reports as read
  std::jthread follower_;
  std::jthread scout_;
  std::optional<TakedownRelay> relay_;
};

}  // namespace genpin
