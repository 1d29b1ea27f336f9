// Decides when to refuse. Bursts and stalls may queue freely. Only a queue that stands, or that could not
// be worked off in time, turns on a limit on the work in flight. The limit is steered so that admitted
// requests stay fast while the cluster stays busy.
#pragma once

#include <chrono>
#include <cstddef>
#include <optional>

#include "base/clock.h"

namespace genpin {

// Requests that have left the gateway. A typical request is one unit of work.
struct Finished {
  size_t work = 0;
  // Those whose latency tells of load: all answers, unless they waited for a silent shard.
  size_t timed = 0;
  Duration total_latency{};
  // Those that ran out of time. With short deadlines, they are all that overload leaves to see.
  size_t overdue = 0;
  // Whether requests waited for a few silent shards while the others answered. That queue is not load.
  bool stalled = false;
};

// One thread at a time.
class Admission {
 public:
  static constexpr size_t kMostWork = 100'000;  // bounds memory
  // Mean latency under overload. It leaves room for the spread within 40 ms.
  static constexpr Duration kTarget = std::chrono::milliseconds(24);

  bool Admit(size_t work, Instant now);
  void Finish(const Finished& finished, Instant now);

  bool overloaded() const { return limit_.has_value(); }

 private:
  // What has happened since a moment.
  struct Period {
    Instant began;
    size_t finished = 0;
    size_t refused = 0;
  };

  Duration Target() const;
  void Watch(Duration latency, Instant now);
  void Steer(Duration latency, Instant now);
  void Question(Instant now);
  void Lift(Instant now);

  size_t in_flight_ = 0;
  std::optional<double> limit_;  // only under overload
  Duration unloaded_{};          // about the lowest latency of late
  double usual_rate_ = 0;        // work a second, over the last second that was not slow

  Finished window_;
  Instant window_began_;
  bool backlog_ = false;  // the window began with work admitted before the limit

  // With a limit, the time since it was last questioned. Without, the time that requests have been slow.
  std::optional<Period> period_;
  Instant limited_at_;
  Instant on_target_at_;
  Instant lifted_at_;
  Instant stalled_at_;
  Duration hold_{};  // how long a limit that still refuses stays
};

}  // namespace genpin
