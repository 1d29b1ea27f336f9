#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/synchronization/mutex.h"
#include "base/cgroup.h"
#include "base/clock.h"

namespace genpin {

// The machine's numbers for the CPUs that the calling thread may run on.
std::vector<uint32_t> AllowedCpus();

// What SetCoreLimit was given, or else the cgroup's quota when this was first called.
CpuLimit CoreLimit();
// Call before any thread starts.
void SetCoreLimit(double cores);

// How many threads this process can keep busy: its limit, rounded up, or else its CPUs.
size_t CoreCount();

// CoreCount(), or what Background allows.
size_t UsableThreads();

// Calls `body(i)` for each i below `count`, on up to `threads` threads, and waits.
void ParallelFor(size_t count, absl::FunctionRef<void(size_t)> body, size_t threads = UsableThreads());

// The threads that background work may have however busy the cores are, as a replica's are under any load.
size_t BackgroundShare();

// The threads for a command on a machine that may be serving, if that share of its `cores` is `idle`.
size_t ThreadsBesideOthers(size_t cores, double idle);

struct Background {
  // Asked by each ParallelFor. Low priority alone is not enough: once no core is idle, the kernel stops
  // spreading the serving threads out, and they queue behind one another.
  std::function<size_t()> threads = BackgroundShare;
  // Whether the result is no longer wanted. Called from all of those threads.
  std::function<bool()> cancelled = [] { return false; };
  // How long a thread sleeps in RestInBackground, after it has taken so much CPU. May be null.
  std::function<Duration(Duration)> rest;
};

// Makes the calling thread, and the threads it starts, yield CPU and disk to serving. Each still gets a tenth
// of a core that it shares with a busy thread. Permanent.
void EnterBackground(Background background);
// Calls `body` on a new thread that has done so, and waits. If none is to be had, it runs on this one.
void InTheBackground(Background background, absl::FunctionRef<void()> body);
// Calls `body`, which keeps its priority, but has the threads of such work and can be cancelled as that.
void AtOwnPriority(Background work, absl::FunctionRef<void()> body);
// Calls `body` on a thread that has not entered the background, and waits. A process that it starts has the
// priority of serving.
void InForeground(absl::FunctionRef<void()> body);
bool InBackground();
// Whether any thread is within InTheBackground.
bool AnyWorkInTheBackground();
// ParallelTry asks before each piece. Never true outside those two kinds of work.
bool BackgroundCancelled();
// ParallelFor calls this after each piece, and so should any other long loop. Hold no lock that serving
// needs.
void RestInBackground();

// How idle this process's CPUs are, where work of low priority counts as idle. Thread-safe.
class IdleCpu {
 public:
  // The least time between two calls that tells anything: the kernel counts in hundredths of a second.
  static constexpr Duration kShortest = std::chrono::milliseconds(200);

  IdleCpu() { Share(); }
  // From 0 to 1, between the last two calls that lay far enough apart.
  double Share();

 private:
  absl::Mutex mutex_;
  Instant checked_ ABSL_GUARDED_BY(mutex_) = Instant::min();
  double idle_seconds_ ABSL_GUARDED_BY(mutex_) = 0;
  double share_ ABSL_GUARDED_BY(mutex_) = 0;
};

// Asks that the calling thread, and the threads it starts, run sooner after waking and for less
// long. It gains no more CPU. Kernels before 6.12 ignore it.
void AskForShortTurns();
// Undoes that, for a thread that computes without a pause.
void AskForOrdinaryTurns();

// User plus system time of the calling thread.
double ThreadCpuSeconds();

}  // namespace genpin
