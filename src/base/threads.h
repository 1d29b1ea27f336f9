#pragma once

#include <cstddef>

#include "absl/functional/function_ref.h"

namespace genpin {

// The cores that this process may run on.
size_t CoreCount();

// Calls `body(i)` for each i below `count`, on up to CoreCount() threads, and waits.
void ParallelFor(size_t count, absl::FunctionRef<void(size_t)> body);

// Makes the calling thread, and the threads it starts, yield CPU and disk to serving. Permanent.
void LowerThreadPriority();

// Asks that the calling thread, and the threads it starts, run sooner after waking and for less
// long. It gains no more CPU. Kernels before 6.12 ignore it.
void AskForShortTurns();

// If this machine is busy, keeps the calling thread, and the threads it starts, to a few of its cores.
// Low priority alone is not enough: once no core is idle, the kernel stops spreading the serving
// threads out, and they queue behind one another. Watches the machine for a moment. Permanent.
void LeaveCoresToOthers();

// User plus system time of the calling thread.
double ThreadCpuSeconds();

}  // namespace genpin
