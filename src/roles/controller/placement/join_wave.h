// Lets a change in the number of sets wait for replicas that are still joining, so that a fleet that grows
// is cut once. No I/O and no clock.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <utility>

#include "base/clock.h"

namespace genpin {

// Only a fleet that is larger than at any time in the wait prolongs it. Restarts and replacements do not.
class JoinWave {
 public:
  // The fleet has stopped growing once it has not grown for as long as it had been, within these bounds.
  static constexpr std::chrono::seconds kShortestLull{5};
  static constexpr std::chrono::seconds kLongestLull{30};

  // Call this at the start of every turn. A turn in which nothing waited has ended the wait.
  void Observe(size_t replicas, Instant now) {
    const bool waiting = std::exchange(waiting_, false);
    now_ = now;
    if (replicas > most_) last_growth_ = now;
    most_ = waiting ? std::max(most_, replicas) : replicas;
    if (!waiting) began_ = last_growth_;
  }

  // Whether a change that may wait for `longest` in all is to wait in this turn.
  bool Wait(Duration longest) {
    const Duration lull = std::clamp<Duration>(last_growth_ - began_, kShortestLull, kLongestLull);
    const bool waits = now_ - last_growth_ < lull && now_ - began_ < longest;
    waiting_ |= waits;
    return waits;
  }

 private:
  Instant now_;
  Instant began_;
  Instant last_growth_;
  size_t most_ = 0;
  bool waiting_ = false;
};

}  // namespace genpin
