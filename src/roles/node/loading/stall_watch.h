// Tells when work has stood still for long, as it does on a disk that hangs. The thread that works cannot.
#pragma once

#include <atomic>
#include <ctime>
#include <functional>
#include <thread>

#include "base/clock.h"

namespace genpin {

class StallWatch {
 public:
  // `on_change` is called on a thread of the watch's own, with whether the work stands still.
  StallWatch(Duration patience, std::function<void(bool)> on_change);

  // From now on the calling thread does the work. Any use of the CPU counts as progress, so it must wake now
  // and then while it has nothing to do.
  void WatchThisThread();

 private:
  std::atomic<clockid_t> clock_ = CLOCK_MONOTONIC;
  std::jthread thread_;
};

}  // namespace genpin
