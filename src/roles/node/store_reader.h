// Reads the fence from the store when etcd does not supply it, and the takedown list. Each has a
// thread of its own, so that neither delays the other, and a hanging store never delays etcd's rounds.
#pragma once

#include <atomic>
#include <optional>
#include <thread>

#include "absl/synchronization/mutex.h"
#include "io/store/hedged_store.h"
#include "roles/node/context.h"
#include "roles/node/takedown_follower.h"

namespace genpin {

class StoreReader {
 public:
  explicit StoreReader(NodeContext& node);

  // Reads the fence soon, even if none is due. Thread-safe.
  void LookAgain();

 private:
  struct Outcomes {
    absl::Status fence;
    absl::Status takedowns;
  };

  void Run(const std::stop_token& stop);
  absl::Status ReadFence();
  void Apply(const absl::StatusOr<Takedowns>& list);
  void Report(absl::Status Outcomes::* job, const absl::Status& outcome);

  NodeContext& node_;
  HedgedStore store_;
  const StoreLayout catalog_{store_};
  absl::Mutex mutex_;
  Outcomes outcomes_ ABSL_GUARDED_BY(mutex_);
  std::atomic<bool> look_again_ = false;
  std::optional<TakedownFollower> takedowns_;
  std::jthread thread_;
};

}  // namespace genpin
