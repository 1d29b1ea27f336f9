#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>

#include "base/clock.h"

namespace genpin {

// Follows the 95th percentile of a stream of durations. Racing threads may lose one another's steps.
class RunningP95 {
 public:
  RunningP95(Duration lowest, Duration first, Duration highest)
      : lowest_(lowest), highest_(highest), value_(first) {}

  Duration value() const { return value_.load(std::memory_order_relaxed); }

  // Steps of 19 up to 1 down come to rest where one in twenty is longer.
  void Observe(Duration duration) {
    const Duration before = value();
    const Duration step = before / 1000;
    const Duration after = duration > before ? before + 19 * step : before - step;
    value_.store(std::clamp(after, lowest_, highest_), std::memory_order_relaxed);
  }

 private:
  const Duration lowest_;
  const Duration highest_;
  std::atomic<Duration> value_;
};

}  // namespace genpin
