// How long a gateway lets requests gather. A frame costs the same whatever it holds, and a scan gets
// cheaper the more queries share it, so a busy gateway sends one wave a tick. An idle one never waits.
#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstddef>
#include <cstdint>

#include "base/clock.h"
#include "roles/gateway/running_p95.h"

namespace genpin {

// Thread-safe, but for Count.
class Pace {
 public:
  static constexpr Duration kLongestTick = std::chrono::milliseconds(8);

  // Notes arrivals. One thread at a time.
  void Count(size_t requests, Instant now);
  // Notes how long a group took from its closing to its plan.
  void ObservePlanning(Duration took) { planning_.Observe(took); }
  // Notes the CPU time of the scans that a round was part of, as a mean over its shards, and whether
  // many other gateways use the same replicas.
  void ObserveScan(Duration took, bool crowded);

  // Zero, or kLongestTick over a power of two, so that gateways at different loads share their beats.
  Duration tick() const { return std::min(for_rate_.load(), beat_.load()); }
  // Whether the tick is that of every busy gateway.
  bool on_beat() const { return for_rate_.load() == kLongestTick; }

  // Ticks lie on the wall clock, so that all gateways' frames reach a replica together and share one
  // scan. Clocks that disagree cost only speed.
  Duration UntilNextTick() const;
  uint64_t Turn() const;

  // How long a group may stay open, given the time until the next tick. The last group of a tick
  // closes just in time to be planned for it.
  Duration Linger(Duration until_tick) const;

 private:
  Instant window_began_;
  size_t arrivals_ = 0;
  std::atomic<Duration> for_rate_{};
  std::atomic<Duration> beat_{kLongestTick};
  std::atomic<Duration> scan_{};  // a running mean
  std::atomic<bool> long_scans_ = false;
  std::atomic<bool> cheap_scans_ = false;
  RunningP95 planning_{std::chrono::microseconds(100), std::chrono::milliseconds(1), kLongestTick};
};

}  // namespace genpin
