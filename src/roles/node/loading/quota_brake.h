// A low priority means nothing to a CPU quota: a load on idle cores spends it, and the kernel then stops the
// serving threads too. So a load slows down once that has happened.
#pragma once

#include <algorithm>
#include <utility>

#include "absl/synchronization/mutex.h"
#include "base/cgroup.h"
#include "base/clock.h"

namespace genpin {

// Thread-safe.
class QuotaBrake {
 public:
  // `root` stands for "/".
  explicit QuotaBrake(Path root = "/") : root_(std::move(root)) {}

  // For a thread that has just computed for so long.
  Duration RestAfter(Duration cpu, Instant now) {
    const absl::MutexLock lock(mutex_);
    if (now >= next_look_) {
      next_look_ = now + kPeriod;
      const uint64_t times = TimesThrottled(root_);
      if (times > std::exchange(throttled_, times)) until_ = now + kRemembered;
    }
    return now < until_ ? std::min(kRestForEach * cpu, kLongestRest) : Duration();
  }

 private:
  static constexpr Duration kPeriod = std::chrono::milliseconds(100);  // a quota's, by default
  static constexpr Duration kRemembered = std::chrono::seconds(30);
  static constexpr Duration kLongestRest = std::chrono::seconds(1);
  static constexpr int kRestForEach = 3;

  const Path root_;
  absl::Mutex mutex_;
  uint64_t throttled_ ABSL_GUARDED_BY(mutex_) = TimesThrottled(root_);
  Instant next_look_ ABSL_GUARDED_BY(mutex_) = Instant::min();
  Instant until_ ABSL_GUARDED_BY(mutex_) = Instant::min();
};

}  // namespace genpin
