// Decides when requests start, wait or are refused. A typical request is one unit of work.
//
// A window limits the work in flight. It shrinks while that work queues for longer than a target, anywhere on
// its way, and grows otherwise. Work that finds it full waits. If work keeps coming faster than it starts,
// that is overload, and then work that finds the window full is refused at once. So a burst or a stall costs
// time, and only a lasting excess costs refusals.
#pragma once

#include <chrono>
#include <cstddef>

#include "base/clock.h"

namespace genpin {

// One thread at a time.
class Admission {
 public:
  static constexpr size_t kMostWork = 100'000;  // bounds memory
  static constexpr Duration kStep = std::chrono::milliseconds(10);
  // With the scan's period and the gateway's own work, it leaves room for the spread within 40 ms.
  static constexpr Duration kTarget = std::chrono::milliseconds(10);
  static constexpr double kIdleWindow = 1024;
  static constexpr double kLeastWindow = 64;

  // A burst after a lull starts up to `idle_window` at once.
  explicit Admission(double idle_window = kIdleWindow) : idle_window_(idle_window) {}

  // Whether to take work that reached the machine `age` ago. If so, it is held until it starts or is dropped.
  // Work that is within its sender's share may exceed the window, which then shrinks for the others.
  bool Admit(size_t work, Duration age, bool within_share = false);
  bool WouldAdmit(bool within_share) const;
  bool HasRoom(bool within_share = false) const {
    return static_cast<double>(in_flight_) < Limit(within_share);
  }
  void Start(size_t work);
  void Drop(size_t work) { held_ -= work; }
  void Finish(size_t work) { in_flight_ -= work; }

  // Notes how long work that has started spent in queues.
  void Observe(Duration queueing);
  struct Signs {
    bool waiting = false;               // some work waits for room
    bool stalled = false;               // the work in flight waits for a silent shard
    Duration least{};                   // that the queueing delay counts as
    size_t most_in_flight = kMostWork;  // that there is memory for
  };
  // Call every kStep.
  void Step(const Signs& signs);

  bool overloaded() const { return overloaded_; }
  double window() const { return window_; }
  size_t held() const { return held_; }
  size_t in_flight() const { return in_flight_; }
  Duration queueing() const { return queueing_; }

 private:
  double Limit(bool within_share) const { return within_share ? wide_window_ : window_; }
  void Steer(Duration queueing);
  void Judge(bool waiting);

  double idle_window_;
  double window_ = idle_window_;
  double wide_window_ = 2 * window_;
  size_t in_flight_ = 0;
  size_t held_ = 0;
  bool overloaded_ = false;
  int steps_over_ = 0;  // the target, in a row
  int steps_without_news_ = 0;
  Duration queueing_{};
  Duration inside_{};  // its part after the start

  // Since the last step.
  Duration youngest_ = Duration::max();
  Duration observed_{};
  int observations_ = 0;

  // Since the last judgement.
  struct Period {
    int steps = 0;
    size_t came = 0;  // and is not a backlog from before
    size_t started = 0;
    size_t refused = 0;
    bool waited_throughout = true;
  } period_;
  int periods_behind_ = 0;
  double excess_ = 0;
  double most_started_ = 0;  // in a period, lately
  double refused_share_ = 0;
};

}  // namespace genpin
