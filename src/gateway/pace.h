// How long a gateway lets requests gather. A frame costs the same whatever it holds, and a scan gets
// cheaper the more queries share it, so a busy gateway sends one wave a tick. An idle one never waits.
#pragma once

#include <atomic>
#include <chrono>
#include <cstddef>
#include <cstdint>

#include "base/clock.h"

namespace genpin {

class Pace {
 public:
  static constexpr Duration kLongestTick = std::chrono::milliseconds(8);

  // Notes arrivals. One thread at a time.
  void Count(size_t requests, Instant now);

  // Zero, or kLongestTick over a power of two, so that gateways at different loads share their beats.
  Duration tick() const { return tick_.load(std::memory_order_relaxed); }

  // Ticks lie on the wall clock, so that all gateways' frames reach a replica together and share one
  // scan. Clocks that disagree cost only speed.
  Duration UntilNextTick() const;
  static uint64_t Turn();

 private:
  Instant window_began_;
  size_t arrivals_ = 0;
  std::atomic<Duration> tick_{};
};

}  // namespace genpin
