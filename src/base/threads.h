#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <vector>

#include "absl/functional/function_ref.h"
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

// Calls `body(i)` for each i below `count`, on up to CoreCount() threads or as many as Background allows, and
// waits.
void ParallelFor(size_t count, absl::FunctionRef<void(size_t)> body);

struct Background {
  // For ParallelFor. Low priority alone is not enough: once no core is idle, the kernel stops spreading the
  // serving threads out, and they queue behind one another.
  size_t threads = 1;
  // Whether the result is no longer wanted. Called from all of those threads.
  std::function<bool()> cancelled = [] { return false; };
};

// Makes the calling thread, and the threads it starts, yield CPU and disk to serving. Each still gets a tenth
// of a core that it shares with a busy thread. Permanent.
void EnterBackground(Background background);
// Calls `body` on a thread that has not entered the background, and waits. A process that it starts has the
// priority of serving.
void InForeground(absl::FunctionRef<void()> body);
// ParallelTry asks before each piece. Never true outside background work.
bool BackgroundCancelled();

// How idle this process's CPUs are. One thread at a time.
class IdleCpu {
 public:
  // The least time between two calls that tells anything: the kernel counts in hundredths of a second.
  static constexpr Duration kShortest = std::chrono::milliseconds(200);

  IdleCpu() { Share(); }
  // From 0 to 1, between the last two calls that lay far enough apart.
  double Share();
  // As many as would leave most of that idle, and at least one.
  size_t SpareThreads();

 private:
  Instant checked_ = Instant::min();
  double idle_seconds_ = 0;
  double share_ = 0;
};

// Asks that the calling thread, and the threads it starts, run sooner after waking and for less
// long. It gains no more CPU. Kernels before 6.12 ignore it.
void AskForShortTurns();
// Undoes that, for a thread that computes without a pause.
void AskForOrdinaryTurns();

// User plus system time of the calling thread.
double ThreadCpuSeconds();

}  // namespace genpin
