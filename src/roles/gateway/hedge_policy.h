#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>

#include "base/clock.h"
#include "roles/gateway/running_p95.h"

namespace genpin {

// Allows hedges for a share of the frames in the long run, and up to `burst` at once.
class HedgeBudget {
 public:
  HedgeBudget(double share, double burst) : share_(share), burst_(burst), tokens_(burst) {}

  void set_burst(double burst) { burst_ = burst; }

  void Earn() { tokens_ = std::min(burst_, tokens_ + share_); }
  bool available() const { return tokens_ >= 1; }
  void Spend() { tokens_ -= 1; }

 private:
  double share_;
  double burst_;
  double tokens_;
};

// When a frame counts as late, and how many late frames may be sent again. One thread at a time.
class HedgePolicy {
 public:
  // Hedges for each frame, in the long run. Under overload every frame is late, and this is all the
  // load that hedging can add.
  static constexpr double kShare = 0.08;

  // One of many shards could have that whole share, which is several times its own load. Its replicas
  // would then never catch up. So each shard has a budget too, and no hedge is exempt from that.
  static HedgeBudget ForOneShard() { return {0.25, 16}; }

  // Lets enough hedges be saved up for the frames that are under way when a whole zone goes silent.
  void FitTo(size_t shards) { budget_.set_burst(kLeastBurst + 3 * static_cast<double>(shards)); }

  // Well beyond the usual latency, so that few healthy frames are sent twice.
  Duration delay() const { return std::max(kShortestDelay, replies_.value() * 13 / 10); }

  void ObserveReply(Duration latency) { replies_.Observe(latency); }

  void EarnFromFrame() { budget_.Earn(); }

  bool TakeHedge() {
    if (!budget_.available()) return false;
    budget_.Spend();
    return true;
  }

 private:
  static constexpr Duration kShortestDelay = std::chrono::milliseconds(3);
  static constexpr double kLeastBurst = 4;

  RunningP95 replies_{std::chrono::milliseconds(2), std::chrono::milliseconds(5),
                      std::chrono::milliseconds(200)};
  HedgeBudget budget_{kShare, kLeastBurst};
};

}  // namespace genpin
