// Keeps a node's copy of the takedown list current, on a thread of its own. It knows nothing of roles.
#pragma once

#include <functional>
#include <thread>

#include "roles/node/wakeup.h"
#include "rollout/record/takedown_log.h"

namespace genpin {

class TakedownFollower {
 public:
  // Gets each newer list, which may skip versions, or why it could not be read. Reading is tried again.
  using Listener = std::function<void(const absl::StatusOr<Takedowns>&)>;

  // `wanted` gives the version to reach, and is asked whenever `wakeup` is notified. It and `listener` are
  // called on the follower's thread.
  TakedownFollower(TakedownLog log, Wakeup& wakeup, std::function<uint64_t()> wanted, Listener listener);

 private:
  std::jthread thread_;
};

}  // namespace genpin
