// Where the slowest hundredth of the groups spend their time, which means and percentiles of single steps
// hide.
#pragma once

#include <array>
#include <atomic>

#include "base/clock.h"
#include "prometheus/counter.h"
#include "prometheus/registry.h"

namespace genpin {

// A group's time from its arrival to its first merge. The middle three follow the reply that came last.
struct Journey {
  Duration gather{};
  Duration plan{};
  Duration join{};     // waiting for the other groups of its batch
  Duration hedge{};    // until that frame was sent
  Duration network{};  // both ways, with the queues at the gateway's end
  Duration replica{};
  Duration merge{};
};

// Thread-safe. The registry must outlive it.
class TailShares {
 public:
  explicit TailShares(prometheus::Registry& registry);
  void Note(const Journey& journey);

 private:
  std::atomic<Duration> p99_{std::chrono::milliseconds(10)};
  prometheus::Counter& groups_;
  std::array<prometheus::Counter*, sizeof(Journey) / sizeof(Duration)> seconds_{};
};

}  // namespace genpin
