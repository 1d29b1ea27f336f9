// Decides when to refuse. Bursts and stalls may queue freely. Only a queue that stands turns on a limit
// on the work in flight, steered so that admitted requests stay fast while the cluster stays busy.
#pragma once

#include <chrono>
#include <cstddef>
#include <optional>

#include "base/clock.h"

namespace genpin {

// Requests that have left the gateway. A typical request is one unit of work.
struct Finished {
  size_t work = 0;
  // Those whose latency tells of load. A partial answer's does not: it waited for a lost shard.
  size_t timed = 0;
  Duration total_latency{};
  // Those that waited and got no answer. With short deadlines, they are all that overload leaves to see.
  size_t overdue = 0;
};

// One thread at a time.
class Admission {
 public:
  static constexpr size_t kMostWork = 100'000;  // bounds memory
  static constexpr size_t kLeastLimit = 256;
  // Mean latency under overload. It leaves room for the spread within 40 ms.
  static constexpr Duration kTarget = std::chrono::milliseconds(24);

  bool Admit(size_t work, Instant now);
  void Finish(const Finished& finished, Instant now);

  size_t in_flight() const { return in_flight_; }

 private:
  void Watch(Duration latency, Instant now);
  void Steer(Duration latency, Instant now);

  size_t in_flight_ = 0;
  std::optional<double> limit_;  // only under overload
  Duration target_ = kTarget;
  Instant last_refusal_;

  Finished window_;
  Instant window_began_;
  bool backlog_ = false;  // the window began with work admitted before the limit

  std::optional<Instant> slow_since_;
  size_t work_since_slow_ = 0;
};

}  // namespace genpin
