// Admits requests of one class, and is the one place where they wait to be batched. A frame costs both ends
// about the same whatever it holds, so batches start no more often than their frames are worth. A batch is
// cut into groups, which the workers plan side by side. When there is no room for all, senders that are
// within their share go first, and are not refused.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "absl/status/status.h"
#include "absl/synchronization/mutex.h"
#include "io/net/timer.h"
#include "roles/gateway/api/candidate_source.h"
#include "roles/gateway/metrics/metrics.h"
#include "roles/gateway/overload/admission.h"
#include "roles/gateway/overload/shares.h"

namespace genpin {

// A request that is owed its one outcome.
struct Ticket {
  // It lives no longer than `life`.
  Ticket(std::shared_ptr<Call> its_call, const v1::CandidatesRequest* its_request, Duration life);

  std::shared_ptr<Call> call;  // keeps `request` valid; null once the outcome is delivered
  const v1::CandidatesRequest* request;
  Instant deadline;
  size_t work;  // a rough measure of both time and memory, in typical requests
  // By its size. Such requests have a window of their own, and wait behind the others at every step.
  bool costly = work >= 4;
  bool within_share = false;
  bool started = false;
};

const absl::Status& Overload();

// Thread-safe.
class Intake {
 public:
  using Tickets = std::vector<Ticket>;
  struct Options {
    // None of them may block.
    std::function<void(std::vector<Tickets>)> start;  // the groups of a batch
    std::function<void(Tickets)> shed;
    std::function<bool()> stalled;
    std::function<Duration()> batch_gap;
    size_t workers = 1;
    LoadGauges* gauges = nullptr;
    // If given, this intake makes way before that one's requests queue.
    const Intake* ahead = nullptr;
  };

  // `clock` must stop before the intake is destroyed.
  Intake(boost::asio::io_context& clock, Options options);

  // The tickets are of one call.
  void Add(Tickets tickets);
  // Whether one typical request would be refused. If so, it counts as one that was.
  bool Refuses(const net::Peer& sender, Duration age);
  bool overloaded() const { return overloaded_.load(std::memory_order_relaxed); }
  // Gives back the room that requests took.
  void Finish(size_t work);
  // Notes how long a round spent in queues.
  void Observe(Duration queueing);
  // To the work that there is memory for.
  void LimitWindow(size_t work) { most_in_flight_ = work; }
  // How long a worker takes to embed and plan a typical request. It must be positive.
  void ExpectPlanning(Duration each);

 private:
  struct Group {
    void Add(Ticket ticket);

    Tickets tickets;
    size_t work = 0;
    Instant earliest_deadline = Instant::max();
    bool goes_first = false;
  };
  // What to do once the lock is released.
  struct Actions {
    std::vector<Tickets> start;
    Tickets shed;
  };

  void Gather(Ticket ticket, bool goes_first) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void CutIntoGroups(Group whole) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Instant BatchDue() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void StartBatch(Actions& actions) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void Step();
  void ShedWaiting(std::deque<Group>& waiting, Tickets& shed) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Null if no group may start.
  std::deque<Group>* NextToStart() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Runs `change` under the lock, and then starts a batch if one is due.
  template <typename Change>
  void Update(Change change);

  boost::asio::io_context& clock_;
  const Options options_;
  std::atomic<Duration> queueing_{};
  std::atomic<size_t> most_in_flight_ = Admission::kMostWork;
  std::atomic<size_t> usual_group_ = 6;
  std::atomic<bool> overloaded_ = false;

  absl::Mutex mutex_;
  Admission admission_ ABSL_GUARDED_BY(mutex_);
  Shares shares_ ABSL_GUARDED_BY(mutex_);
  size_t started_ ABSL_GUARDED_BY(mutex_) = 0;  // since the shares were divided
  size_t steps_ ABSL_GUARDED_BY(mutex_) = 0;
  std::vector<Group> open_ ABSL_GUARDED_BY(mutex_);  // what has come since the last batch, by deadline
  // Closed groups that wait for room. The newest starts first, so a backlog delays only itself.
  std::deque<Group> waiting_ ABSL_GUARDED_BY(mutex_);
  std::deque<Group> waiting_first_ ABSL_GUARDED_BY(mutex_);
  Instant next_batch_ ABSL_GUARDED_BY(mutex_);
  Instant last_batch_ ABSL_GUARDED_BY(mutex_);
  bool only_singles_ ABSL_GUARDED_BY(mutex_) = true;  // no open request came in a batch of its client's
  Instant timer_ ABSL_GUARDED_BY(mutex_) = Instant::max();
};

}  // namespace genpin
