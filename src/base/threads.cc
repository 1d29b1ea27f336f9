#include "base/threads.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <ctime>
#include <fstream>
#include <random>
#include <ranges>
#include <thread>
#include <vector>

namespace genpin {

size_t CoreCount() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof cores, &cores) != 0) return std::thread::hardware_concurrency();
  return CPU_COUNT(&cores);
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

void AskForShortTurns() {
  // struct sched_attr, which this C library does not declare.
  struct {
    uint32_t size = 48;
    uint32_t policy = SCHED_OTHER;
    uint64_t flags = 0;
    int32_t nice = getpriority(PRIO_PROCESS, 0);
    uint32_t priority = 0;
    uint64_t turn_ns = 200'000;
    std::array<uint64_t, 2> unused{};
  } const attributes;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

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
  std::vector<int> allowed;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores)) allowed.push_back(core);
  }
  std::ranges::shuffle(allowed, std::random_device());
  for (const int core : allowed | std::views::drop(std::max(2, static_cast<int>(idle_cores / 3))))
    CPU_CLR(core, &cores);
  sched_setaffinity(0, sizeof cores, &cores);
}

double ThreadCpuSeconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

}  // namespace genpin
