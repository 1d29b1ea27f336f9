// Admits requests of one class, and is the one place where they wait to be batched. A frame costs both ends
// about the same whatever it holds, so batches start no more often than their frames are worth. A batch is
// cut into groups, which the workers plan side by side.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "absl/status/status.h"
#include "absl/synchronization/mutex.h"
#include "io/net/timer.h"
#include "roles/gateway/admission.h"
#include "roles/gateway/api/candidate_source.h"
#include "roles/gateway/metrics.h"

namespace genpin {

// A request that is owed its one outcome.
struct Ticket {
  // It lives no longer than `life`.
  Ticket(std::shared_ptr<Call> its_call, const v1::CandidatesRequest* its_request, Duration life);

  // Such requests have a window of their own, and wait behind the others at every step.
  bool costly() const { return work >= 4; }

  std::shared_ptr<Call> call;  // keeps `request` valid; null once the outcome is delivered
  const v1::CandidatesRequest* request;
  Instant deadline;
  size_t work;  // a rough measure of both time and memory, in typical requests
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
  // Gives back the room that requests took.
  void Finish(size_t work);
  // Notes how long a round spent in queues.
  void Observe(Duration queueing);
  // To the work that there is memory for.
  void LimitWindow(size_t work) { most_in_flight_ = work; }

 private:
  struct Group {
    void Add(Ticket ticket);

    Tickets tickets;
    size_t work = 0;
    Instant earliest_deadline = Instant::max();
  };
  // What to do once the lock is released.
  struct Actions {
    std::vector<Tickets> start;
    Tickets shed;
  };

  void Gather(Ticket ticket) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void CutIntoGroups(Group whole) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void StartBatch(Actions& actions) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void Step();
  // Runs `change` under the lock, and then starts a batch if one is due.
  template <typename Change>
  void Update(Change change);

  boost::asio::io_context& clock_;
  const Options options_;
  std::atomic<Duration> queueing_{};
  std::atomic<size_t> most_in_flight_ = Admission::kMostWork;

  absl::Mutex mutex_;
  Admission admission_ ABSL_GUARDED_BY(mutex_);
  std::vector<Group> open_ ABSL_GUARDED_BY(mutex_);  // what has come since the last batch, by deadline
  // Closed groups that wait for room. The newest starts first, so a backlog delays only itself.
  std::deque<Group> waiting_ ABSL_GUARDED_BY(mutex_);
  Instant next_batch_ ABSL_GUARDED_BY(mutex_);
  bool timer_set_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace genpin
