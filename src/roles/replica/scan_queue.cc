#include "roles/replica/scan_queue.h"

#include <pthread.h>
#include <sched.h>

#include <algorithm>
#include <utility>

#include "absl/cleanup/cleanup.h"
#include "base/threads.h"

namespace genpin {
namespace {

constexpr size_t kLeastScanners = 4;
constexpr auto kOrdinary = static_cast<size_t>(Priority::kOrdinary);

Duration ThreadCpu() {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(ThreadCpuSeconds()));
}

// Also tells whether this attempt is the one that counts.
std::pair<ScanStats, bool> ScanSlice(TakenSlice& taken, ScanWorker& scanner) {
  const CircularScan::Slice& slice = taken.slice;
  thread_local std::vector<ScanReader> readers;
  readers.clear();
  for (const auto& reader : slice.readers) readers.push_back({reader.job, reader.eligible});
  const SliceAttempt attempt(taken.race);
  const ScanStats stats = scanner.Scan(slice.place.shard->data(), slice.place.run, slice.runs, readers);
  return {stats, SliceAttempt::Wins()};
}

}  // namespace

// Slices of the lower priorities are of one run, since nothing interrupts them.
ScanQueue::ScanQueue(const ScanBackEnd& back_end, size_t cores, std::function<size_t()> memory,
                     ReplicaMetrics& metrics)
    : back_end_(back_end),
      cores_(cores),
      memory_(std::move(memory)),
      metrics_(metrics),
      scans_{CircularScan(back_end.slice_runs()), CircularScan(1), CircularScan(1)} {
  absl::Cleanup stop = [this] { Stop(); };  // If one cannot start, the others are waited for.
  while (threads_.size() < cores) {
    std::jthread& thread = threads_.emplace_back(&ScanQueue::Work, this);
    pthread_setname_np(thread.native_handle(), "scan");
  }
  std::move(stop).Cancel();
}

void ScanQueue::Stop() {
  const absl::MutexLock lock(mutex_);
  stopping_ = true;
  idle_.SignalAll();
}

void ScanQueue::Add(QueuedScan scan) {
  const auto priority = static_cast<size_t>(scan.priority);
  const auto is_empty = [](const QueuedScan::Target& target) { return target.shard->data().runs() == 0; };
  absl::ReleasableMutexLock lock(mutex_);
  scan.dropped = held_bytes_ >= memory_() >> priority || scan.expires <= scan.arrived;
  if (scan.dropped || std::ranges::all_of(scan.targets, is_empty)) {
    lock.Release();
    return scan.done(scan);
  }
  scan.job->CountForEach(scan.targets.front().shard->data().QueryBytes(scan.targets.size()));
  held_bytes_ += scan.job->most_bytes();
  unprepared_[priority].push_back({.scan = std::move(scan)});
  idle_.Signal();
}

ScanTurns::Waiting ScanQueue::Waiting() const {
  ScanTurns::Waiting waiting{};
  for (size_t priority = 0; priority < kPriorities; ++priority) {
    const CircularScan& scan = scans_[priority];
    waiting[priority] = !unprepared_[priority].empty() ||
                        (scan.wanted() && (&scan != &scans_.back() || scan.slices_under_way() == 0));
  }
  return waiting;
}

// If it joined first, every thread would wait for the one that prepares it.
void ScanQueue::PrepareAndJoin(size_t priority) {
  QueuedScan scan = std::move(unprepared_[priority].front().scan);
  unprepared_[priority].pop_front();
  if (NextPriority()) idle_.Signal();
  mutex_.unlock();
  const Instant began = BootClock::now();
  scan.targets.front().shard->data().Prepare(*scan.job);
  scan.cpu = BootClock::now() - began;
  mutex_.lock();
  turns_.Charge(priority, scan.cpu, Waiting());
  scans_[priority].Join(std::move(scan));
}

std::optional<size_t> ScanQueue::NextPriority() const { return turns_.Next(Waiting()); }

size_t ScanQueue::MostScanners() const {
  return std::max(kLeastScanners, memory_() / 2 / back_end_.worker_bytes());
}

std::unique_ptr<ScanWorker> ScanQueue::TakeScanner() {
  if (idle_scanners_.empty()) {
    if (scanners_ >= MostScanners()) return nullptr;
    ++scanners_;
    return back_end_.NewWorker();
  }
  std::unique_ptr<ScanWorker> scanner = std::move(idle_scanners_.back());
  idle_scanners_.pop_back();
  return scanner;
}

void ScanQueue::FreeScanners() {
  std::vector<std::unique_ptr<ScanWorker>> idle;  // freed after the lock is released
  const absl::MutexLock lock(mutex_);
  idle.swap(idle_scanners_);
  scanners_ -= idle.size();
  ++freeings_;
}

size_t ScanQueue::scanners() {
  const absl::MutexLock lock(mutex_);
  return scanners_;
}

// Busy threads look for stalled slices after each of their own, and one idle thread does so by the clock.
void ScanQueue::AwaitWork() {
  if (has_watcher_ || watch_.empty()) return idle_.Wait(&mutex_);
  has_watcher_ = true;
  idle_.WaitWithTimeout(&mutex_, absl::FromChrono(watch_.patience()));
  has_watcher_ = false;
}

Duration ScanQueue::Attempt(TakenSlice& taken, size_t priority, ScanWorker& scanner, YieldCredit& credit) {
  const CircularScan::Slice& slice = taken.slice;
  // Each thread that finds more to do wakes one other.
  if (NextPriority() || (!has_watcher_ && !watch_.empty())) idle_.Signal();
  mutex_.unlock();
  const Instant began = BootClock::now();
  const Duration cpu_before = ThreadCpu();
  const auto [stats, won] = ScanSlice(taken, scanner);
  const Instant now = BootClock::now();
  credit.Scanned(now - began, ThreadCpu() - cpu_before);
  mutex_.lock();
  CircularScan& scan = scans_[priority];
  CircularScan::Members ended;
  if (won) {
    if (priority == kOrdinary) watch_.Remove(taken, now - began);
    scan.Finish(slice, began, now, ended);
  }
  if (priority == kOrdinary && !ended.empty()) {
    queueing_ = ended.back().scan.queued;
    turns_.NoteQueueing(queueing_);
    turns_.NotePass(now - ended.back().scan.arrived);
  }
  scan.Expire(now, ended);
  turns_.Charge(priority, now - began, Waiting());
  ++tally_.slices;
  tally_.queries += slice.queries;
  tally_.stats += stats;
  if (&scan != &scans_.back()) {
    tally_.busy += now - began;
    tally_.load += slice.DueToLoad(now - began);
  }
  Conclude(ended);
  return now - began;
}

void ScanQueue::Work() {
  AskForOrdinaryTurns();
  std::unique_ptr<ScanWorker> scanner;
  uint64_t taken_at = 0;  // of the freeings
  Duration before_yield{};
  YieldCredit credit;
  const absl::MutexLock lock(mutex_);
  while (!stopping_) {
    if (scanner != nullptr && (taken_at != freeings_ || scanners_ > MostScanners())) {
      scanner.reset();
      --scanners_;
    }
    const std::optional<size_t> next = NextPriority();
    if ((next || !watch_.empty()) && scanner == nullptr) {
      scanner = TakeScanner();
      taken_at = freeings_;
    }
    std::shared_ptr<TakenSlice> taken = scanner == nullptr ? nullptr : watch_.TakeStalled(BootClock::now());
    const size_t priority = taken ? kOrdinary : next.value_or(kOrdinary);
    if (taken) {
      metrics_.repeats.Increment();
    } else if (!next || scanner == nullptr) {
      // Those that have the scanners go on until nothing is left to do.
      if (scanner != nullptr) idle_scanners_.push_back(std::exchange(scanner, nullptr));
      AwaitWork();
      continue;
    } else if (!unprepared_[priority].empty()) {
      PrepareAndJoin(priority);
      continue;
    } else {
      taken = std::make_shared<TakenSlice>();
      scans_[priority].Take(taken->slice);
      if (priority == kOrdinary) watch_.Add(taken, BootClock::now());
    }
    const Duration took = Attempt(*taken, priority, *scanner, credit);
    // It may be the last to hold a part of the added items, which takes long to free.
    if (!taken->kept.empty()) {
      mutex_.unlock();
      taken = nullptr;
      mutex_.lock();
    }
    // The network and a loader get their turn now, and not while this thread holds a slice that frames wait
    // for. But each yield gives a loader a whole turn, whatever its priority, and so most of the core.
    before_yield -= took;
    const bool loading = AnyWorkInTheBackground();
    if (!(loading ? YieldsAfter(took, before_yield) : credit.Allows()) || !NextPriority()) continue;
    mutex_.unlock();
    const Instant left = BootClock::now();
    sched_yield();
    const Duration away = BootClock::now() - left;
    credit.Yielded(away);
    mutex_.lock();
    before_yield = turns_.ScanAfterYield(loading ? away : Duration());
  }
}

void ScanQueue::Conclude(CircularScan::Members& ended) {
  if (ended.empty()) return;
  for (const CircularScan::Member& member : ended) held_bytes_ -= member.scan.job->most_bytes();
  mutex_.unlock();
  for (CircularScan::Member& member : ended) member.scan.done(member.scan);
  ended.clear();
  mutex_.lock();
}

void ScanQueue::Upkeep(Duration interval) {
  const absl::MutexLock lock(mutex_);
  const Tally tally = std::exchange(tally_, {});
  const double busy = std::chrono::duration<double>(tally.busy) / interval / static_cast<double>(cores_);
  busy_ = busy_ + ((std::min(busy, 1.) - busy_) / 4);
  metrics_.scans.Increment(static_cast<double>(tally.slices));
  metrics_.queries.Increment(static_cast<double>(tally.queries));
  metrics_.items.Increment(static_cast<double>(tally.stats.visits * kTileItems));
  metrics_.rows.Increment(static_cast<double>(tally.stats.exact));
  metrics_.busy.Set(busy_);
  metrics_.load.Increment(std::chrono::duration<double>(tally.load).count() / static_cast<double>(cores_));
  // Work of a low priority may never get its turn, and keeps its generation in memory.
  CircularScan::Members ended;
  for (size_t priority = 0; priority < kPriorities; ++priority) {
    // The rare frame that is caught here is prepared by its first slice.
    for (CircularScan::Member& member : std::exchange(unprepared_[priority], {}))
      scans_[priority].Join(std::move(member.scan));
    scans_[priority].Expire(BootClock::now(), ended);
  }
  Conclude(ended);
}

}  // namespace genpin
