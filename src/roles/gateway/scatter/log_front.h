// How far a replica should have followed the item log, by the word of the others.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/clock.h"

namespace genpin {

// Not thread-safe.
class LogFront {
 public:
  // Replicas take each entry at slightly different times, and that must not move the traffic.
  static constexpr Duration kSlack = std::chrono::seconds(1);

  // Takes one replica's word. Returns whether another was further on, at least kSlack ago. Old words are
  // forgotten, since a store can be set back.
  bool Lags(uint64_t position, Instant now) {
    if (now >= next_turn_) {
      due_ = std::exchange(earlier_, std::exchange(latest_, 0));
      next_turn_ = now + kSlack;
    }
    latest_ = std::max(latest_, position);
    return position < due_;
  }

 private:
  // The highest of this turn, and of the two before.
  uint64_t latest_ = 0;
  uint64_t earlier_ = 0;
  uint64_t due_ = 0;
  Instant next_turn_ = Instant::min();
};

}  // namespace genpin
