// Where one request's time went: for its `return_timing`, and for the log of slow requests.
// See journal/following-a-request.md.
#pragma once

#include <string>

#include "absl/status/status.h"
#include "absl/synchronization/mutex.h"
#include "roles/gateway/overload/ticket.h"
#include "roles/gateway/scatter/round.h"

namespace genpin {

// The way of requests that are searched together, up to the end of their latest round.
struct Trail {
  // After `earlier`, which is null for the first round. It was `planned` and has `ended` at those times.
  static Trail After(const Trail* earlier, Instant began, Instant planned, const RoundResult& result,
                     Instant ended);

  // The times at which the steps ended. All but the last are of the first round.
  Instant began;
  Instant planned;
  Instant departed;
  Instant last_sent;  // the frame whose reply came last
  Instant last_answered;
  Instant first_ended;
  Instant ended;
  Duration in_replica{};  // between `last_sent` and `last_answered`
  bool gave_up = false;   // whether the first round waited in vain
  uint32_t rounds = 0;
  // Of the replies that came last in their rounds, the one that took longest.
  std::string slowest_replica;
  Duration slowest{};
  Duration in_slowest{};
};

// Thread-safe, once it is configured. Until then no request is slow.
class RequestTimings {
 public:
  // The log takes so many lines at once, and then one in each interval.
  static constexpr int kBurst = 20;
  static constexpr Duration kInterval = std::chrono::seconds(1);

  void Configure(std::string gateway, Duration slow);

  // Its steps add up to the time from `arrived` to `now`, but for rounding.
  v1::Timing TimingOf(const Ticket& ticket, Instant arrived, Instant now) const;
  // `call` is the ticket's, which has just got its outcome.
  void LogIfSlow(const Ticket& ticket, const Call& call, absl::StatusCode outcome, Instant now) {
    if (now - call.arrived >= slow_) Log(ticket, call, outcome, now);
  }

 private:
  void Log(const Ticket& ticket, const Call& call, absl::StatusCode outcome, Instant now);

  std::string gateway_;
  Duration slow_ = Duration::max();
  absl::Mutex mutex_;
  Instant paid_until_ ABSL_GUARDED_BY(mutex_);  // Each line adds an interval.
  uint64_t skipped_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace genpin
