// The one queue where requests wait to start. `Admission` says how much may be in flight, and `Batcher` when
// it leaves. Senders that are light by the `CpuLedger` go first. Otherwise the newest request does, so a
// backlog delays only itself.
#pragma once

#include <algorithm>
#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "absl/status/status.h"
#include "absl/synchronization/mutex.h"
#include "io/net/timer.h"
#include "roles/gateway/overload/admission.h"
#include "roles/gateway/overload/batcher.h"
#include "roles/gateway/overload/cpu_ledger.h"
#include "roles/gateway/overload/standing_delay.h"
#include "roles/gateway/overload/usual_work.h"

namespace genpin {

const absl::Status& Overload();

// Thread-safe.
class Intake {
 public:
  using Tickets = genpin::Tickets;
  struct Options {
    // None of them may block.
    std::function<void(std::vector<Tickets>)> start;  // the groups of a batch, all of one class
    std::function<void(Tickets)> shed;
    std::function<bool()> stalled;
    std::function<Duration()> batch_gap;
    size_t workers = 1;
    std::function<void(const Admission&)> show = [](const Admission&) {};
  };

  // `clock` must stop before the intake is destroyed.
  Intake(boost::asio::io_context& clock, Options options);

  // The call's requests live no longer than `life`. Returns how long they do, on average.
  Duration Add(const std::shared_ptr<Call>& call, Duration life);
  // Puts requests that have started into the next batch.
  void Rejoin(Tickets tickets);
  // Whether one typical request would be refused. If so, it counts as one that was.
  bool Refuses(const net::Peer& sender, Duration age);
  // Gives back the room that requests of one class took.
  void Finish(size_t work, bool costly);
  // Notes how long a worker took to embed and plan so much ordinary work.
  void NotePlanning(size_t work, Duration took);
  // Notes how long a round spent in the replicas' queues, how long it `took` since its requests started, and
  // how long it `waited` for this gateway's threads.
  void Observe(Duration queueing, bool costly, Duration took = {}, Duration waited = {});

  // A step has taken `seconds` of CPU for a request that has started, where a plain one takes
  // `usual_seconds`.
  void Charge(const Ticket& ticket, double seconds, double usual_seconds) {
    // About what the rest of a request's way costs.
    constexpr double kLeastUsual = 60e-6;
    const double work = seconds / std::max(usual_seconds, kLeastUsual);
    // Cold caches and busy neighbours explain less than that.
    constexpr double kLeastCharged = 4;
    const double beyond = work < kLeastCharged ? 0 : std::max(work - static_cast<double>(ticket.size), 0.);
    if (beyond > 0 || ticket.work > ticket.size) Settle(ticket, beyond);
  }
  // Whether there is overload, and the ticket started as ordinary, but its sender's have since proved costly.
  bool Underpriced(const Ticket& ticket);

  // To the work that there is memory for.
  void LimitWindow(size_t work) { most_in_flight_ = work; }
  // Of the widest generation that may answer.
  void ExpectDim(size_t dim) { dim_ = dim; }
  // See Batcher.
  void ExpectPlanning(Duration each, bool pooled = false);

 private:
  bool overloaded() const { return overloaded_.load(std::memory_order_relaxed); }
  void Settle(const Ticket& ticket, double beyond);
  // Takes the ticket.
  void Start(CpuLedger::Sender sender, Ticket& ticket, bool single) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  std::vector<Tickets> TakeBatch(Instant now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void Step();
  // Runs `change` under the lock, and then starts a batch if one is due.
  template <typename Change>
  void Update(Change change);

  boost::asio::io_context& clock_;
  const Options options_;
  std::atomic<size_t> most_in_flight_ = Admission::kMostWork;
  std::atomic<size_t> dim_ = Ticket::kUsualDim;
  std::atomic<bool> overloaded_ = false;

  absl::Mutex mutex_;
  Admission admission_ ABSL_GUARDED_BY(mutex_);
  CpuLedger ledger_ ABSL_GUARDED_BY(mutex_);
  std::array<StandingDelay, 2> standing_ ABSL_GUARDED_BY(mutex_);  // ordinary, and costly
  UsualWork usual_ ABSL_GUARDED_BY(mutex_);
  double planning_seconds_ ABSL_GUARDED_BY(mutex_) = 0;  // for a unit of work: the median of recent groups
  std::array<std::deque<Ticket>, 2> waiting_ ABSL_GUARDED_BY(mutex_);  // ordinary, and costly
  Batcher batcher_ ABSL_GUARDED_BY(mutex_){options_.workers};
  Duration life_ ABSL_GUARDED_BY(mutex_) = std::chrono::seconds(1);  // of a request: a recent mean
  size_t steps_ ABSL_GUARDED_BY(mutex_) = 0;
  Instant timer_ ABSL_GUARDED_BY(mutex_) = Instant::max();
};

}  // namespace genpin
