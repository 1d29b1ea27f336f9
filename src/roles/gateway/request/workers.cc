#include "roles/gateway/request/workers.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "absl/cleanup/cleanup.h"
#include "absl/time/time.h"

namespace genpin {
namespace {

constexpr Duration kPeriod = std::chrono::milliseconds(100);
// Ordinary work comes in bursts.
constexpr double kHeadroom = 1.25;
// A run that begins in a lull may outlast it, so the cores are given away slowly.
constexpr Duration kHalfLife = std::chrono::seconds(4);
constexpr double kLeastCores = 1. / 3;  // for the other tasks

double CpuSeconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return absl::ToDoubleSeconds(absl::DurationFromTimespec(time));
}

}  // namespace

// A task rests even if it is the only one, so a small part of a core is not worth a further one.
Workers::Pace Workers::Pace::Within(double cores) {
  const double tasks = std::max(std::round(cores), 1.);
  return {.tasks = static_cast<size_t>(tasks), .rest = std::max((tasks / cores) - 1, 0.)};
}

Workers::Workers(const char* name, size_t cores, bool all)
    : cores_(cores), all_cores_(all), bells_(cores + kSpareThreads), loop_(name) {
  absl::Cleanup stop = [this] { Stop(); };  // If one cannot start, the others are waited for.
  for (Bell& bell : bells_) {
    asleep_.push_back(&bell);
    std::jthread& thread = threads_.emplace_back([this, &bell] {
      for (bell.Await(); !stopped_; bell.Await()) Work(bell);
    });
    pthread_setname_np(thread.native_handle(), name);
    pthread_getcpuclockid(thread.native_handle(), &clocks_.emplace_back());
  }
  other_threads_cpu_ = OtherThreadsCpu();
  std::move(stop).Cancel();
}

void Workers::Stop() {
  stopped_ = true;
  loop_.Stop();
  for (Bell& bell : bells_) bell.Ring();
  threads_.clear();
}

Workers::Bell* Workers::TakeSleeper() {
  Bell* const bell = asleep_.back();
  asleep_.pop_back();
  ++awake_;
  return bell;
}

void Workers::Post(Priority priority, absl::AnyInvocable<void()> task) {
  Add(priority == Priority::kOrdinary ? kOrdinary
      : priority == Priority::kCostly ? kCostly
                                      : kAudit,
      std::move(task));
}

void Workers::PostShort(Priority priority, absl::AnyInvocable<void()> task) {
  Add(priority == Priority::kOrdinary ? kOrdinaryShort : kShort, std::move(task));
}

void Workers::Add(Queue queue, absl::AnyInvocable<void()> task) {
  absl::ReleasableMutexLock lock(mutex_);
  tasks_[queue].push_back(std::move(task));
  if (awake_ >= MostAwake() || Next(BootClock::now()) == kNone) return;
  Bell* const sleeper = TakeSleeper();
  lock.Release();
  sleeper->Ring();
}

size_t Workers::MostAwake() const { return cores_ + (running_others_ > 0 ? kSpareThreads : 0); }

// The ports and the lanes, which also merge.
double Workers::OtherThreadsCpu() {
  if (!all_cores_ || stopped_) return 0;
  double seconds = CpuSeconds(CLOCK_PROCESS_CPUTIME_ID);
  for (const clockid_t clock : clocks_) seconds -= CpuSeconds(clock);
  return seconds;
}

void Workers::DivideCores(Instant now) {
  const std::chrono::duration<double> period = now - std::exchange(counted_from_, now);
  const auto cores = static_cast<double>(cores_);
  const double before = std::exchange(other_threads_cpu_, OtherThreadsCpu());
  const double used =
      (std::exchange(ordinary_time_, {}) / period) + ((other_threads_cpu_ - before) / period.count());
  needed_ = std::max(needed_ * std::exp2(-period / kHalfLife), std::min(kHeadroom * used, cores));
  const Pace pace = Pace::Within(std::max(cores - needed_, kLeastCores));
  most_others_ = pace.tasks;
  rest_ = pace.rest;
}

Workers::Queue Workers::Next(Instant now) {
  if (now >= counted_from_ + kPeriod) DivideCores(now);
  const auto first = static_cast<Queue>(std::ranges::find(tasks_, false, &Tasks::empty) - tasks_.begin());
  return first < kCostly || running_others_ < most_others_ ? first : kNone;
}

void Workers::Work(Bell& own) {
  const absl::MutexLock lock(mutex_);
  for (Instant now = BootClock::now(); awake_ <= MostAwake() && !stopped_;) {
    const Queue queue = Next(now);
    if (queue == kNone) break;
    absl::AnyInvocable<void()> task = std::move(tasks_[queue].front());
    tasks_[queue].pop_front();
    if (queue >= kCostly) ++running_others_;
    // Those that waited for it may have more cores by now.
    const bool wakes = awake_ < MostAwake() && queue >= kCostly && Next(now) != kNone;
    Bell* const sleeper = wakes ? TakeSleeper() : nullptr;
    mutex_.unlock();
    if (wakes) sleeper->Ring();
    std::exchange(task, nullptr)();
    const Instant began = std::exchange(now, BootClock::now());
    mutex_.lock();
    if (queue <= kOrdinary) ordinary_time_ += now - began;
    if (queue >= kCostly) --running_others_;
  }
  --awake_;
  asleep_.push_back(&own);
}

}  // namespace genpin
