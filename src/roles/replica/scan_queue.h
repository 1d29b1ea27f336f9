// The shared scan. A frame joins the waiting list of each run that it names. Threads take one run at a time,
// the longest due first, and scan it for all who wait. A run falls due one period after its last scan, so a
// busy replica goes round its runs once a period, and reads each once for all gateways. If it cannot keep up,
// a revolution takes longer, and each scan serves more queries.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <list>
#include <memory>
#include <queue>
#include <thread>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "roles/replica/metrics.h"
#include "roles/replica/served_shard.h"
#include "search/scan/scanner.h"

namespace genpin {

// One frame's scan.
struct QueuedScan {
  struct Runs {
    std::shared_ptr<const ServedShard> shard;
    size_t first = 0;
    size_t end = 0;
    ServedShard::Mask hidden;
  };

  std::unique_ptr<ScanJob> job;
  std::vector<Runs> runs;
  Priority priority = Priority::kOrdinary;
  Instant expires;
  // Called once, on any thread, unless the queue is destroyed first.
  std::function<void(QueuedScan&)> done;

  // Set by the queue.
  bool dropped = false;  // it expired or found no room, and the job's hits are not all
  Duration paced{};      // from its arrival until its last run was due
  Duration cpu{};
  // The share of its delay that counts as load. It is less than 1 if its last scan served few queries.
  double load_share = 1;
  size_t runs_left = 0;
  std::list<QueuedScan>::iterator place;
};

// Thread-safe.
class ScanQueue {
 public:
  // Threads are started as they are needed, up to one for each core. A scan is dropped if those that wait
  // may take `memory` bytes already.
  ScanQueue(size_t cores, size_t memory, ReplicaMetrics& metrics)
      : cores_(cores), memory_(memory), metrics_(metrics) {}
  ~ScanQueue();

  void Add(QueuedScan scan);

  // What gateways divide and time their work by.
  struct Figures {
    Duration period{};
    double speed = 0;  // queries times runs, for a core and a second
    double busy = 0;
  };
  Figures figures() const;
  // Call at regular intervals. Speed and business change only here, so all gateways hear the same.
  void Measure(Duration interval);

 private:
  using Entries = std::vector<ServedShard::Waiting::Entry>;
  struct DueRun {
    bool operator>(const DueRun& other) const { return due > other.due; }

    Instant due;
    const ServedShard* shard;  // kept by the frames that wait for it
    size_t run;
    Priority priority;
  };
  using DueRuns = std::priority_queue<DueRun, std::vector<DueRun>, std::greater<>>;
  struct Traffic {
    size_t held = 0;    // queries
    double recent = 0;  // queries that came, fading with time
    Instant counted;
    Duration period{};
  };

  void Pace(Priority priority, size_t queries, Instant now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void Work();
  DueRuns* NextDue(Instant now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void Sleep(Instant now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void WakeAnother(Instant now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Releases the lock while it scans. Returns the time at its end.
  Instant Scan(const DueRun& run, Instant began, Scanner& scanner, Entries& entries)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const size_t cores_;
  const size_t memory_;
  ReplicaMetrics& metrics_;

  mutable absl::Mutex mutex_;
  absl::CondVar lookout_;  // one idle thread waits here until the next run is due,
  absl::CondVar reserve_;  // and the others here
  Instant lookout_wakes_ ABSL_GUARDED_BY(mutex_) = Instant::min();  // min if there is none
  size_t in_reserve_ ABSL_GUARDED_BY(mutex_) = 0;
  Instant last_woken_ ABSL_GUARDED_BY(mutex_);
  bool auditing_ ABSL_GUARDED_BY(mutex_) = false;
  bool stopping_ ABSL_GUARDED_BY(mutex_) = false;
  std::list<QueuedScan> scans_ ABSL_GUARDED_BY(mutex_);
  size_t held_bytes_ ABSL_GUARDED_BY(mutex_) = 0;                 // the most that their jobs can take
  std::array<DueRuns, kPriorities> due_ ABSL_GUARDED_BY(mutex_);  // urgent runs are among the ordinary
  std::array<Traffic, kPriorities> traffic_ ABSL_GUARDED_BY(mutex_);

  // Since the last Measure.
  struct Tally {
    uint64_t scans = 0;
    uint64_t queries = 0;
    ScanStats stats;
    Duration busy{};
  } tally_ ABSL_GUARDED_BY(mutex_);
  // Of ordinary scans, fading with time.
  double work_ ABSL_GUARDED_BY(mutex_) = 0;
  double work_seconds_ ABSL_GUARDED_BY(mutex_) = 0;
  Figures figures_ ABSL_GUARDED_BY(mutex_);

  std::vector<std::jthread> threads_;  // grows only under the lock
};

}  // namespace genpin
