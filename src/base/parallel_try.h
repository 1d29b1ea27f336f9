#pragma once

#include <atomic>

#include "absl/status/status.h"
#include "absl/synchronization/mutex.h"
#include "base/threads.h"

namespace genpin {

// ParallelFor with a body that can fail. Returns the error of the lowest i, and skips later ones. In
// background work that is cancelled, the error is CANCELLED.
inline absl::Status ParallelTry(size_t count, absl::FunctionRef<absl::Status(size_t)> body,
                                size_t threads = UsableThreads()) {
  absl::Mutex mutex;
  std::atomic<size_t> failed_at = count;
  absl::Status failure;
  ParallelFor(
      count,
      [&](size_t i) {
        if (i > failed_at) return;
        absl::Status status =
            BackgroundCancelled() ? absl::CancelledError("it is no longer wanted") : body(i);
        if (status.ok()) return;
        const absl::MutexLock lock(mutex);
        if (i > failed_at) return;
        failed_at = i;
        failure = std::move(status);
      },
      threads);
  return failure;
}

}  // namespace genpin
