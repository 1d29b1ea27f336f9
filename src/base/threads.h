#pragma once

#include <cstddef>
#include <cstdint>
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

// Calls `body(i)` for each i below `count`, on up to CoreCount() threads, and waits.
void ParallelFor(size_t count, absl::FunctionRef<void(size_t)> body);

// Makes the calling thread, and the threads it starts, yield CPU and disk to serving. Permanent.
void LowerThreadPriority();

// Tells whether a thread of low priority would starve on this process's CPUs. One thread at a time.
class SpareCpu {
 public:
  // Whether there was any between the last two calls that lay far enough apart to tell.
  bool Check();

 private:
  Instant checked_ = Instant::min();
  double spare_seconds_ = 0;
  bool some_ = true;
};

// Asks that the calling thread, and the threads it starts, run sooner after waking and for less
// long. It gains no more CPU. Kernels before 6.12 ignore it.
void AskForShortTurns();
// Undoes that, for a thread that computes without a pause.
void AskForOrdinaryTurns();

// If this machine is busy, keeps the calling thread, and the threads it starts, to a few of its cores.
// Low priority alone is not enough: once no core is idle, the kernel stops spreading the serving
// threads out, and they queue behind one another. Watches the machine for a moment. Permanent.
void LeaveCoresToOthers();

// User plus system time of the calling thread.
double ThreadCpuSeconds();

}  // namespace genpin
