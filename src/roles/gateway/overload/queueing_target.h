// How long started requests may queue. Queueing fills the replicas' passes, which makes each request cheaper,
// so it is allowed as far as the answers stay in time. No I/O and no clock. See journal/queueing-target.md.
#pragma once

#include <chrono>

#include "base/clock.h"

namespace genpin {

// One thread at a time.
class QueueingTarget {
 public:
  // With a usual pass and the gateway's own work, it leaves room for the spread within 40 ms.
  static constexpr Duration kUsual = std::chrono::milliseconds(10);

  // Call about every 10 ms while rounds end, with the mean time that they queued, and took besides. The load
  // is `least` if refusing more would not lighten it.
  void Observe(Duration queueing, Duration unqueued, bool least = false);
  // What a request takes in an idle cluster. Zero until one has been observed.
  Duration least_latency() const { return least_; }
  // For requests that live so long.
  Duration For(Duration life, bool overloaded) const;
  // From 0 to 1. It is lower where news of a change takes longer to come back.
  double Responsiveness() const;

 private:
  Duration latest_{};
  Duration least_{};
};

}  // namespace genpin
