#include "roles/replica/scan_queue.h"

#include <pthread.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/threads.h"

namespace genpin {
namespace {

using Seconds = std::chrono::duration<double>;
using std::chrono::microseconds;
using std::chrono::milliseconds;

// It leaves room in 40 ms for the gateway's work, a queue, and two hedges in a row.
constexpr Duration kLongestPeriod = milliseconds(12);
// A query reads a small share of a run, so a few gain nothing from one scan. The period rises from nothing to
// its longest as the queries that would come in that time rise between these.
constexpr double kFewestSharing = 4;
constexpr double kMostSharing = 32;
// With fewer queries, reading the run takes most of a scan, and refusing some would hardly shorten it.
constexpr double kDeepScan = 128;
constexpr Duration kRateMemory = milliseconds(50);
// Another thread is woken when the runs are this far behind, and gets this long to show its effect.
constexpr Duration kBehind = microseconds(400);
constexpr Duration kWakeGap = microseconds(50);
// A run may be taken so early, which saves a sleep for each.
constexpr Duration kEarly = microseconds(500);
// In queries. Gateways admit far fewer.
constexpr std::array<size_t, kPriorities> kMostHeld = {16'384, 32'768, 2'048, 512};

size_t IndexOf(Priority priority) { return static_cast<size_t>(priority); }

// In the time that a query takes in a deep scan. It makes speeds comparable at different depths.
double WorkOf(size_t queries) { return static_cast<double>(queries + std::min<size_t>(10 * queries, 256)); }

}  // namespace

ScanQueue::~ScanQueue() {
  const absl::MutexLock lock(mutex_);
  stopping_ = true;
  lookout_.SignalAll();
  reserve_.SignalAll();
}

void ScanQueue::Add(QueuedScan added) {
  const Instant now = BootClock::now();
  const Priority priority = added.priority;
  absl::ReleasableMutexLock lock(mutex_);
  Traffic& traffic = traffic_[IndexOf(priority)];
  for (const QueuedScan::Runs& runs : added.runs) added.runs_left += runs.end - runs.first;
  added.dropped = traffic.held >= kMostHeld[IndexOf(priority)] || held_bytes_ >= memory_;
  if (added.dropped || added.runs_left == 0) {
    lock.Release();
    return added.done(added);
  }
  QueuedScan& scan = scans_.emplace_front(std::move(added));
  scan.place = scans_.begin();
  traffic.held += scan.job->size();
  held_bytes_ += scan.job->most_bytes();
  Pace(priority, scan.job->size(), now);

  const bool urgent = priority == Priority::kUrgent;
  DueRuns& queue = due_[IndexOf(urgent ? Priority::kOrdinary : priority)];
  for (const QueuedScan::Runs& runs : scan.runs) {
    for (size_t run = runs.first; run < runs.end; ++run) {
      ServedShard::Waiting& waiting = runs.shard->waiting(run, priority);
      // An urgent frame has lost a revolution already.
      if (waiting.entries.empty()) {
        waiting.due = urgent ? now - kLongestPeriod : std::max(now, waiting.scanned + traffic.period);
        queue.push({waiting.due, runs.shard.get(), run, priority});
      }
      waiting.entries.push_back({&scan, runs.hidden.get()});
      scan.paced = std::max(scan.paced, waiting.due - now);
    }
  }
  if (queue.top().due < lookout_wakes_) {
    lookout_.Signal();
  } else if (lookout_wakes_ == Instant::min() && (in_reserve_ == threads_.size() || queue.top().due <= now)) {
    WakeAnother(now);
  }
}

void ScanQueue::Pace(Priority priority, size_t queries, Instant now) {
  if (priority == Priority::kUrgent || priority == Priority::kAudit) return;
  Traffic& traffic = traffic_[IndexOf(priority)];
  traffic.recent *= std::exp(-Seconds(now - std::exchange(traffic.counted, now)) / kRateMemory);
  const double in_a_period = traffic.recent * (Seconds(kLongestPeriod) / kRateMemory);
  traffic.recent += static_cast<double>(queries);
  const double share = std::clamp((in_a_period - kFewestSharing) / (kMostSharing - kFewestSharing), 0., 1.);
  traffic.period = std::chrono::duration_cast<Duration>(kLongestPeriod * share);
}

void ScanQueue::WakeAnother(Instant now) {
  last_woken_ = now;
  if (lookout_wakes_ != Instant::min()) return lookout_.Signal();
  if (in_reserve_ > 0) return reserve_.Signal();
  if (threads_.size() == cores_ || stopping_) return;
  try {
    pthread_setname_np(threads_.emplace_back([this] { Work(); }).native_handle(), "scan");
  } catch (const std::system_error&) {
    if (threads_.empty()) throw;
  }
}

void ScanQueue::Work() {
  AskForOrdinaryTurns();
  Scanner scanner;
  Entries entries;
  const absl::MutexLock lock(mutex_);
  for (Instant now = BootClock::now(); !stopping_;) {
    DueRuns* const queue = NextDue(now);
    if (queue == nullptr) {
      Sleep(now);
      now = BootClock::now();
      continue;
    }
    const DueRun run = queue->top();
    queue->pop();
    if (run.priority != Priority::kAudit && !queue->empty() && now - queue->top().due > kBehind &&
        now - last_woken_ > kWakeGap) {
      WakeAnother(now);
    }
    now = Scan(run, now, scanner, entries);
  }
}

ScanQueue::DueRuns* ScanQueue::NextDue(Instant now) {
  for (DueRuns& queue : std::span(due_).first(kPriorities - (auditing_ ? 1 : 0))) {
    if (!queue.empty() && queue.top().due <= now + kEarly) return &queue;
  }
  return nullptr;
}

void ScanQueue::Sleep(Instant now) {
  if (lookout_wakes_ != Instant::min()) {
    ++in_reserve_;
    reserve_.Wait(&mutex_);
    --in_reserve_;
    return;
  }
  lookout_wakes_ = now + std::chrono::seconds(10);
  for (const DueRuns& queue : std::span(due_).first(kPriorities - 1)) {
    if (!queue.empty()) lookout_wakes_ = std::min(lookout_wakes_, queue.top().due);
  }
  lookout_.WaitWithTimeout(&mutex_, absl::FromChrono(lookout_wakes_ - now));
  lookout_wakes_ = Instant::min();
}

Instant ScanQueue::Scan(const DueRun& run, Instant began, Scanner& scanner, Entries& entries) {
  ServedShard::Waiting& waiting = run.shard->waiting(run.run, run.priority);
  entries.clear();
  entries.swap(waiting.entries);
  waiting.scanned = began;
  if (run.priority == Priority::kAudit) auditing_ = true;
  mutex_.unlock();

  // Frames that hide different items take a scan each, which is only so while a takedown spreads.
  const auto live = [&](const auto& entry) { return entry.scan->expires > began; };
  thread_local std::vector<ScanJob*> jobs;
  ScanStats stats;
  size_t queries = 0;
  for (std::span rest = entries; !rest.empty();) {
    const std::vector<Bits>* const hidden = rest.front().hidden;
    const size_t others =
        std::ranges::partition(rest, [&](const auto& entry) { return entry.hidden == hidden; }).size();
    jobs.clear();
    for (const auto& entry : rest.first(rest.size() - others)) {
      if (live(entry)) queries += jobs.emplace_back(entry.scan->job.get())->size();
    }
    stats += scanner.Scan(run.shard->data(), run.run, 1, jobs,
                          hidden == nullptr ? std::span<const Bits>() : *hidden);
    rest = rest.last(others);
  }
  const Instant ended = BootClock::now();
  const Duration took = ended - began;

  mutex_.lock();
  if (run.priority == Priority::kAudit) auditing_ = false;
  ++tally_.scans;
  tally_.queries += queries;
  tally_.stats += stats;
  tally_.busy += took;
  if (run.priority == Priority::kOrdinary && queries > 0) {
    work_ += WorkOf(queries);
    work_seconds_ += Seconds(took).count();
  }
  std::list<QueuedScan> finished;
  for (const auto& entry : entries) {
    QueuedScan& scan = *entry.scan;
    if (live(entry)) scan.cpu += took * scan.job->size() / queries;
    scan.dropped |= !live(entry);
    if (--scan.runs_left > 0) continue;
    if (scan.priority == Priority::kOrdinary && queries > 0)
      scan.load_share = std::min(1., static_cast<double>(queries) / kDeepScan);
    traffic_[IndexOf(scan.priority)].held -= scan.job->size();
    held_bytes_ -= scan.job->most_bytes();
    finished.splice(finished.end(), scans_, scan.place);
  }
  if (finished.empty()) return ended;
  mutex_.unlock();
  for (QueuedScan& scan : finished) scan.done(scan);
  finished.clear();
  mutex_.lock();
  return BootClock::now();
}

ScanQueue::Figures ScanQueue::figures() const {
  const absl::MutexLock lock(mutex_);
  Figures figures = figures_;
  figures.period = traffic_[IndexOf(Priority::kOrdinary)].period;
  return figures;
}

void ScanQueue::Measure(Duration interval) {
  // Wall time, so that a core that is shared or throttled counts as slow. A few scans say too little.
  constexpr double kLeastSeconds = 0.02;
  constexpr double kKept = 0.7;
  const absl::MutexLock lock(mutex_);
  const Tally tally = std::exchange(tally_, {});
  const double busy = Seconds(tally.busy) / interval / static_cast<double>(cores_);
  figures_.busy = (kKept * figures_.busy) + ((1 - kKept) * std::min(busy, 1.));
  if (work_seconds_ >= kLeastSeconds) {
    figures_.speed = work_ / work_seconds_;
    work_ *= kKept;
    work_seconds_ *= kKept;
  }
  metrics_.scans.Increment(static_cast<double>(tally.scans));
  metrics_.queries.Increment(static_cast<double>(tally.queries));
  metrics_.items.Increment(static_cast<double>(tally.stats.visits * kTileItems));
  metrics_.rows.Increment(static_cast<double>(tally.stats.exact));
  metrics_.period.Set(tally.scans == 0 ? 0 : Seconds(traffic_[IndexOf(Priority::kOrdinary)].period).count());
  metrics_.speed.Set(figures_.speed);
  metrics_.busy.Set(figures_.busy);
}

}  // namespace genpin
