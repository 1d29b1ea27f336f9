#include "base/threads.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <ctime>
#include <fstream>
#include <optional>
#include <sstream>
#include <string>
#include <system_error>
#include <thread>
#include <utility>
#include <vector>

#include "absl/cleanup/cleanup.h"

namespace genpin {

namespace {

std::atomic<int> in_the_background = 0;

double given_cores = 0;
thread_local std::optional<Background> background_here;
thread_local bool yielding = false;
thread_local double cpu_at_last_rest = 0;

// A turn of 0 is the kernel's default.
void Schedule(uint32_t policy, int32_t nice, uint64_t turn_ns) {
  // struct sched_attr, which this C library does not declare.
  struct {
    uint32_t size = 48;
    uint32_t policy = SCHED_OTHER;
    uint64_t flags = 0;
    int32_t nice = 0;
    uint32_t priority = 0;
    uint64_t turn_ns = 0;
    std::array<uint64_t, 2> unused{};
  } const attributes{.policy = policy, .nice = nice, .turn_ns = turn_ns};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

int32_t Niceness() { return getpriority(PRIO_PROCESS, 0); }

// A thread that keeps the priority of the one that made it.
class Deputy {
 public:
  Deputy() {
    std::thread([this] {
      const absl::MutexLock lock(mutex_);
      while (true) {
        mutex_.Await(absl::Condition(&busy_));
        (*task_)();
        busy_ = false;
      }
    }).detach();
  }

  void Do(absl::FunctionRef<void()> task) {
    const absl::MutexLock turn(turns_);
    const absl::MutexLock lock(mutex_);
    task_ = &task;
    busy_ = true;
    mutex_.Await(absl::Condition(+[](bool* busy) { return !*busy; }, &busy_));
  }

 private:
  absl::Mutex turns_;
  absl::Mutex mutex_;
  const absl::FunctionRef<void()>* task_ ABSL_GUARDED_BY(mutex_) = nullptr;
  bool busy_ ABSL_GUARDED_BY(mutex_) = false;
};

// Made just before the first thread enters the background, and never freed.
Deputy& Foreground() {
  static auto* const deputy = new Deputy;
  return *deputy;
}

}  // namespace

std::vector<uint32_t> AllowedCpus() {
  cpu_set_t allowed;
  const bool known = sched_getaffinity(0, sizeof allowed, &allowed) == 0;
  std::vector<uint32_t> cpus;
  for (uint32_t cpu = 0; cpu < (known ? CPU_SETSIZE : std::thread::hardware_concurrency()); ++cpu) {
    if (!known || CPU_ISSET(cpu, &allowed)) cpus.push_back(cpu);
  }
  return cpus;
}

CpuLimit CoreLimit() {
  static const CpuLimit kQuota = CpuQuota();
  return given_cores > 0 ? CpuLimit{.cores = given_cores} : kQuota;
}

void SetCoreLimit(double cores) { given_cores = cores; }

size_t CoreCount() {
  const auto limit = static_cast<size_t>(std::ceil(CoreLimit().cores));
  if (given_cores > 0) return limit;
  const size_t cpus = AllowedCpus().size();
  return limit > 0 ? std::min(limit, cpus) : cpus;
}

size_t UsableThreads() { return background_here ? background_here->threads() : CoreCount(); }

void ParallelFor(size_t count, absl::FunctionRef<void(size_t)> body, size_t threads) {
  std::atomic<size_t> next = 0;
  auto work = [&] {
    for (size_t i = next++; i < count; i = next++) {
      body(i);
      RestInBackground();
    }
  };
  std::vector<std::jthread> others;
  try {
    while (others.size() + 1 < std::min(count, threads)) {
      others.emplace_back([&work, inherited = background_here, low = yielding] {
        background_here = inherited;
        yielding = low;
        work();
      });
    }
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): fewer threads do the same work
  }
  work();
}

size_t BackgroundShare() { return (CoreCount() + 3) / 4; }

// It leaves a core idle for each that others use, since they work in bursts. On a busy machine it takes a
// third of the idle ones, and a few at least.
size_t ThreadsBesideOthers(size_t cores, double idle) {
  const double share = std::max((2 * idle) - 1, idle / 3);
  return std::max<size_t>(cores > 4 ? 2 : 1, std::lround(share * static_cast<double>(cores)));
}

void EnterBackground(Background background) {
  Foreground();
  background_here = std::move(background);
  yielding = true;
  cpu_at_last_rest = ThreadCpuSeconds();
  // Not SCHED_IDLE, which gets a 300th of a busy core and which a thread cannot leave.
  constexpr int32_t kNicer = 10;
  Schedule(SCHED_BATCH, Niceness() + kNicer, 0);
  constexpr int kWhoProcess = 1;
  constexpr int kLowestBestEffort = (2 << 13) | 7;
  syscall(SYS_ioprio_set, kWhoProcess, 0, kLowestBestEffort);
}

void InTheBackground(Background background, absl::FunctionRef<void()> body) {
  ++in_the_background;
  const absl::Cleanup done = [] { --in_the_background; };
  std::jthread yielding_thread;
  try {
    Foreground();
    yielding_thread = std::jthread([&] {
      EnterBackground(background);
      body();
    });
  } catch (const std::system_error&) {
    AtOwnPriority(std::move(background), body);
  }
}

void AtOwnPriority(Background work, absl::FunctionRef<void()> body) {
  std::optional<Background> before = std::exchange(background_here, std::move(work));
  body();
  background_here = std::move(before);
}

void InForeground(absl::FunctionRef<void()> body) { yielding ? Foreground().Do(body) : body(); }

bool InBackground() { return yielding; }

bool AnyWorkInTheBackground() { return in_the_background > 0; }

bool BackgroundCancelled() { return background_here && background_here->cancelled(); }

void RestInBackground() {
  if (!background_here || !background_here->rest) return;
  const double before = std::exchange(cpu_at_last_rest, ThreadCpuSeconds());
  const std::chrono::duration<double> took(cpu_at_last_rest - before);
  std::this_thread::sleep_for(background_here->rest(std::chrono::duration_cast<Duration>(took)));
  // A thread that has woken on this core may else wait for the kernel's next tick.
  sched_yield();
}

double IdleCpu::Share() {
  const absl::MutexLock lock(mutex_);
  const Instant now = BootClock::now();
  if (now < checked_ + kShortest) return share_;
  const std::vector<uint32_t> cpus = AllowedCpus();
  double ticks = 0;
  std::ifstream stat("/proc/stat");
  for (std::string line; std::getline(stat, line) && line.starts_with("cpu");) {
    uint32_t cpu = 0;
    std::array<double, 5> times{};  // user, nice, system, idle, waiting for a disk
    if (line.starts_with("cpu ")) continue;
    std::istringstream(line.substr(3)) >> cpu >> times[0] >> times[1] >> times[2] >> times[3] >> times[4];
    if (std::ranges::binary_search(cpus, cpu)) ticks += times[1] + times[3] + times[4];
  }
  const double before = std::exchange(
      idle_seconds_, ticks / static_cast<double>(sysconf(_SC_CLK_TCK)) / static_cast<double>(cpus.size()));
  if (checked_ != Instant::min())
    share_ =
        std::clamp((idle_seconds_ - before) / std::chrono::duration<double>(now - checked_).count(), 0., 1.);
  checked_ = now;
  return share_;
}

void AskForShortTurns() { Schedule(SCHED_OTHER, Niceness(), 200'000); }

void AskForOrdinaryTurns() { Schedule(SCHED_OTHER, Niceness(), 0); }

double ThreadCpuSeconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

}  // namespace genpin
