// A replica's scanning threads. They take slices from one circular scan for each priority, in the order of
// scan_turns.h. They never pause while a frame waits,
// since the tail is made of passes. So more load makes passes fuller and longer, and hardly takes more CPU.
#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <thread>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "roles/replica/circular_scan.h"
#include "roles/replica/metrics.h"
#include "roles/replica/scan_turns.h"
#include "roles/replica/slice_watch.h"
#include "roles/replica/yield_credit.h"
#include "search/scan/back_end.h"

namespace genpin {

// Thread-safe.
class ScanQueue {
 public:
  // A scan is dropped if those that wait may take `memory()` bytes already, or half as much for each priority
  // that is above its own. No more threads scan at once than half of it has working memory for.
  ScanQueue(const ScanBackEnd& back_end, size_t cores, std::function<size_t()> memory,
            ReplicaMetrics& metrics);
  ~ScanQueue() { Stop(); }

  void Add(QueuedScan scan);
  // Call at regular intervals.
  void Upkeep(Duration interval);
  // Frees the threads' working memory, which has grown to what the heaviest load needed. A thread that is
  // scanning does so after its slice.
  void FreeScanners();
  size_t scanners() ABSL_LOCKS_EXCLUDED(mutex_);
  // The share of its cores that have lately scanned for requests. It is of wall time, so a core that is
  // shared or throttled counts as busier.
  double busy() const { return busy_; }
  // What a lighter load would have saved the ordinary frame that ended last. It takes no lock, so a thread of
  // low priority may ask.
  Duration queueing() const { return queueing_; }

 private:
  void Work();
  void Stop();
  size_t MostScanners() const;
  // Null if there is no memory for another.
  std::unique_ptr<ScanWorker> TakeScanner() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  ScanTurns::Waiting Waiting() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // The priority to work for, if any.
  std::optional<size_t> NextPriority() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Releases the lock meanwhile.
  void PrepareAndJoin(size_t priority) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Until there may be work. Releases the lock meanwhile.
  void AwaitWork() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Scans a slice, and concludes the frames that end with it. Returns how long it scanned. Releases the lock
  // meanwhile.
  Duration Attempt(TakenSlice& taken, size_t priority, ScanWorker& scanner, YieldCredit& credit)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Releases the lock while it calls them.
  void Conclude(CircularScan::Members& ended) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const ScanBackEnd& back_end_;
  const size_t cores_;
  const std::function<size_t()> memory_;
  ReplicaMetrics& metrics_;
  std::atomic<double> busy_ = 0;
  std::atomic<Duration> queueing_{};

  absl::Mutex mutex_;
  absl::CondVar idle_;
  bool stopping_ ABSL_GUARDED_BY(mutex_) = false;
  std::array<CircularScan, kPriorities> scans_ ABSL_GUARDED_BY(mutex_);
  std::array<CircularScan::Members, kPriorities> unprepared_ ABSL_GUARDED_BY(mutex_);
  SliceWatch watch_ ABSL_GUARDED_BY(mutex_);          // of the ordinary slices
  bool has_watcher_ ABSL_GUARDED_BY(mutex_) = false;  // among the idle threads
  ScanTurns turns_ ABSL_GUARDED_BY(mutex_);
  size_t held_bytes_ ABSL_GUARDED_BY(mutex_) = 0;  // the most that their jobs can take
  std::vector<std::unique_ptr<ScanWorker>> idle_scanners_ ABSL_GUARDED_BY(mutex_);
  size_t scanners_ ABSL_GUARDED_BY(mutex_) = 0;  // with those in use
  uint64_t freeings_ ABSL_GUARDED_BY(mutex_) = 0;

  // Since the last Upkeep.
  struct Tally {
    uint64_t slices = 0;
    uint64_t queries = 0;
    ScanStats stats;
    Duration busy{};
    Duration load{};  // of that, what larger passes would not save
  } tally_ ABSL_GUARDED_BY(mutex_);

  std::vector<std::jthread> threads_;
};

}  // namespace genpin
