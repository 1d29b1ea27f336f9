#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "base/clock.h"

namespace genpin {

// Wakes one background thread. A notice given while it is busy ends its next wait.
class Wakeup {
 public:
  // A low-priority caller must hold no lock: the thread that it wakes takes its core, and would then
  // wait for the caller to get one again.
  void Notify() {
    {
      const std::scoped_lock lock(mutex_);
      notified_ = true;
    }
    changed_.notify_one();
  }

  void Wait(const std::stop_token& stop, Duration longest) {
    const std::stop_callback on_stop(stop, [this] { Notify(); });
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, longest, [this] { return notified_; });
    notified_ = false;
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  bool notified_ = false;
};

// One for each of a node's threads.
struct Wakeups {
  Wakeup heartbeat;
  Wakeup store_reader;
  Wakeup store_witness;
  Wakeup keeper;
  Wakeup takedown_follower;
  Wakeup takedown_scout;
  Wakeup takedown_relay;
};

}  // namespace genpin
