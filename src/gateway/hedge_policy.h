#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>

#include "base/clock.h"
#include "gateway/running_p95.h"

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
  Duration delay() const { return std::max(kShortestDelay, replies_.value() * 13 / 10); }

  void ObserveReply(Duration latency) { replies_.Observe(latency); }

  void EarnFromFrame() { tokens_ = std::min(burst_, tokens_ + kShare); }

  bool TakeHedge() {
    if (tokens_ < 1) return false;
    tokens_ -= 1;
    return true;
  }

 private:
  static constexpr Duration kShortestDelay = std::chrono::milliseconds(3);
  static constexpr double kLeastBurst = 4;

  RunningP95 replies_{std::chrono::milliseconds(2), std::chrono::milliseconds(5),
                      std::chrono::milliseconds(200)};
  double burst_ = kLeastBurst;
  double tokens_ = kLeastBurst;
};

}  // namespace genpin
