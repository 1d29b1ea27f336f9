// A gateway's threads wait for two reasons: behind other work, and for a core that is asleep or stolen.
// Refusing requests shortens only the first. A queue delays every round, and the rest only some, so the queue
// is the shortest of the recent waits. No locks and no clock. journal/idle-cores-refuse.md has the figures.
#pragma once

#include <algorithm>
#include <chrono>
#include <utility>

#include "base/clock.h"

namespace genpin {

class StandingDelay {
 public:
  // Returns how much of the wait is a queue.
  Duration Observe(Duration waited, Instant now) {
    if (++rounds_ > kLeastRounds && now >= began_ + kLeastTime) {
      earlier_ = std::exchange(present_, waited);
      rounds_ = 1;
      began_ = now;
    }
    present_ = std::min(present_, waited);
    return std::min(earlier_, present_);
  }

 private:
  // Of a period. The present one counts, and the one before.
  static constexpr int kLeastRounds = 4;
  static constexpr Duration kLeastTime = std::chrono::milliseconds(10);

  Duration earlier_ = Duration::max();
  Duration present_ = Duration::max();
  int rounds_ = 0;
  Instant began_ = Instant::min();
};

}  // namespace genpin
