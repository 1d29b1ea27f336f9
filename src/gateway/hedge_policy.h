#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>

#include "base/clock.h"

namespace genpin {

// When a frame counts as late, and how many late frames may be sent again. One thread at a time.
class HedgePolicy {
 public:
  // Hedges for each frame, in the long run. Under overload every frame is late, and this is all the
  // load that hedging can add.
  static constexpr double kShare = 0.08;

  // Lets enough hedges be saved up for the frames that are under way when a whole zone goes silent.
  void FitTo(size_t shards) { burst_ = kLeastBurst + 3 * static_cast<double>(shards); }

  // Well beyond the usual latency, so that few healthy frames are sent twice.
  Duration delay() const {
    return std::max(kShortestDelay, std::chrono::duration_cast<Duration>(1.3 * p95_));
  }

  // Steps of 19 up to 1 down come to rest where one reply in twenty is slower.
  void ObserveReply(Duration latency) {
    constexpr double kStep = 0.001;
    p95_ = std::clamp(p95_ * (latency > p95_ ? 1 + 19 * kStep : 1 - kStep), kLowest, kHighest);
  }

  void EarnFromFrame() { tokens_ = std::min(burst_, tokens_ + kShare); }

  bool TakeHedge() {
    if (tokens_ < 1) return false;
    tokens_ -= 1;
    return true;
  }

 private:
  using Estimate = std::chrono::duration<double, std::milli>;
  static constexpr Duration kShortestDelay = std::chrono::milliseconds(3);
  static constexpr double kLeastBurst = 4;
  static constexpr Estimate kLowest{2};
  static constexpr Estimate kHighest{200};

  Estimate p95_{5};
  double burst_ = kLeastBurst;
  double tokens_ = kLeastBurst;
};

}  // namespace genpin
