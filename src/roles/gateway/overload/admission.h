// Decides when requests start, wait or are refused. A plain request is one unit of work.
//
// A window limits the work in flight. It shrinks while that work queues for longer than a target, anywhere on
// its way, and grows otherwise. Work that finds it full waits. If work keeps coming faster than it starts,
// that is overload, and then work that finds the window full is refused at once. So a burst or a stall costs
// time, and only a lasting excess costs refusals.
//
// Costly work waits behind the rest on its whole way, so it takes no room from that. It may fill what the
// rest leaves of the window, up to a part that shrinks long before the window does.
#pragma once

#include <chrono>
#include <cstddef>

#include "base/clock.h"
#include "roles/gateway/overload/queueing_target.h"

namespace genpin {

// One thread at a time.
class Admission {
 public:
  static constexpr size_t kMostWork = 100'000;  // bounds memory
  static constexpr Duration kStep = std::chrono::milliseconds(10);
  // These three count typical requests, and are smaller on a gateway that is slow to plan them.
  static constexpr double kIdleWindow = 1024;  // a burst after a lull starts so much at once
  static constexpr double kLeastWindow = 64;   // but see Floor
  static constexpr double kLeastCostlyPart = 16;

  struct Claim {
    bool costly;
    bool light;  // Its sender uses less than the others. It may exceed the window, which then shrinks for
                 // them.
  };

  // Whether to take work that reached the machine `age` ago. If so, it is held until it starts or is dropped.
  bool Admit(size_t work, Duration age, Claim claim = {});
  bool WouldAdmit(Claim claim) const;
  bool HasRoom(Claim claim = {}) const;
  void Start(size_t work, bool costly = false);
  void Drop(size_t work, bool costly = false) { Of(costly).held -= work; }
  void Finish(size_t work, bool costly = false) { Of(costly).in_flight -= work; }

  // Notes how long work that has started spent in queues, and how long it `took` in all.
  void Observe(Duration queueing, bool costly = false, Duration took = {});
  struct Signs {
    bool waiting = false;                     // some work waits for room
    bool stalled = false;                     // the work in flight waits for a silent shard
    size_t most_in_flight = kMostWork;        // that there is memory for
    double usual_work = 1;                    // of a request
    double seconds_for_work = 0;              // that the workers together need to embed and plan one unit
    Duration life = std::chrono::seconds(1);  // of a recent request
  };
  // Call every kStep.
  void Step(const Signs& signs);

  // The ordinary work, or the costly.
  struct Class {
    double window;  // or the part of it
    size_t in_flight = 0;
    size_t held = 0;
    Duration queueing{};  // after the start
    int steps_without_news = 0;
    int refusing_for = 0;  // steps, since some was refused
    // Since the last step.
    Duration observed{};
    Duration unqueued{};
    int observations = 0;
  };
  const Class& ordinary() const { return ordinary_; }
  const Class& costly() const { return costly_; }
  bool overloaded() const { return overloaded_; }
  double window() const { return ordinary_.window; }
  size_t in_flight() const { return ordinary_.in_flight + costly_.in_flight; }
  size_t held() const { return ordinary_.held + costly_.held; }
  Duration in_ports() const { return in_ports_; }
  Duration least_latency() const { return target_.least_latency(); }

 private:
  Class& Of(bool costly) { return costly ? costly_ : ordinary_; }
  double Floor() const;
  // Both take queueing as it would be if the target were the usual one.
  void Steer(Duration queueing);
  void SteerCostlyPart(Duration ordinary_queueing, Duration own_queueing);
  void Judge(bool waiting);

  Class ordinary_{kIdleWindow};
  Class costly_{kLeastWindow};
  double most_in_flight_ = kMostWork;
  double scale_ = 1;  // the work for each request that a constant counts
  QueueingTarget target_;
  double pressure_ = 1;  // the usual target, as a multiple of the present one
  bool overloaded_ = false;
  int steps_over_ = 0;  // the target, in a row
  Duration in_ports_{};
  Duration youngest_ = Duration::max();  // since the last step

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
  double usually_started_ = 0;  // in a period
  double most_started_ = 0;     // in a period, lately
  double refused_share_ = 0;
};

}  // namespace genpin
