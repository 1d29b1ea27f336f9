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
#include <random>
#include <ranges>
#include <sstream>
#include <string>
#include <thread>
#include <utility>
#include <vector>

namespace genpin {

namespace {

double given_cores = 0;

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

void ParallelFor(size_t count, absl::FunctionRef<void(size_t)> body) {
  std::atomic<size_t> next = 0;
  auto work = [&] {
    for (size_t i = next++; i < count; i = next++) body(i);
  };
  std::vector<std::jthread> others;
  for (size_t i = 1; i < std::min(count, CoreCount()); ++i) others.emplace_back(work);
  work();
}

void LowerThreadPriority() {
  setpriority(PRIO_PROCESS, gettid(), 19);
  // A core that runs only such threads counts as idle, so a serving thread that wakes goes there
  // and runs at once. Behind a thread that is merely nice, it waits for the end of a time slice.
  const sched_param none{};
  sched_setscheduler(0, SCHED_IDLE, &none);
  constexpr int kWhoProcess = 1;
  constexpr int kLowestBestEffort = (2 << 13) | 7;
  syscall(SYS_ioprio_set, kWhoProcess, 0, kLowestBestEffort);
}

bool SpareCpu::Check() {
  constexpr auto kShortest = std::chrono::milliseconds(200);  // the kernel counts in hundredths of a second
  constexpr double kLeastCores = 0.1;
  const Instant now = BootClock::now();
  if (now < checked_ + kShortest) return some_;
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
  const double before = std::exchange(spare_seconds_, ticks / static_cast<double>(sysconf(_SC_CLK_TCK)));
  if (checked_ != Instant::min())
    some_ = spare_seconds_ - before >= kLeastCores * std::chrono::duration<double>(now - checked_).count();
  checked_ = now;
  return some_;
}

namespace {

// A turn of 0 is the kernel's default.
void SetTurns(uint64_t turn_ns) {
  // struct sched_attr, which this C library does not declare.
  struct {
    uint32_t size = 48;
    uint32_t policy = SCHED_OTHER;
    uint64_t flags = 0;
    int32_t nice = 0;
    uint32_t priority = 0;
    uint64_t turn_ns = 0;
    std::array<uint64_t, 2> unused{};
  } const attributes{.nice = getpriority(PRIO_PROCESS, 0), .turn_ns = turn_ns};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

void AskForShortTurns() { SetTurns(200'000); }

void AskForOrdinaryTurns() { SetTurns(0); }

void LeaveCoresToOthers() {
  constexpr auto kWatch = std::chrono::milliseconds(200);
  const auto idle_seconds = [] {
    double uptime = 0;
    double idle = 0;
    std::ifstream("/proc/uptime") >> uptime >> idle;
    return idle;
  };
  const double before = idle_seconds();
  std::this_thread::sleep_for(kWatch);
  const double idle_cores = (idle_seconds() - before) / std::chrono::duration<double>(kWatch).count();
  cpu_set_t cores;
  if (idle_cores > 0.85 * std::thread::hardware_concurrency() ||
      sched_getaffinity(0, sizeof cores, &cores) != 0)
    return;
  // Chosen at random, so that several such processes do not share the same few.
  std::vector<uint32_t> allowed = AllowedCpus();
  std::ranges::shuffle(allowed, std::random_device());
  for (const uint32_t core : allowed | std::views::drop(std::max(2, static_cast<int>(idle_cores / 3))))
    CPU_CLR(core, &cores);
  sched_setaffinity(0, sizeof cores, &cores);
}

double ThreadCpuSeconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

}  // namespace genpin
