#pragma once

#include <stop_token>
#include <vector>

#include "absl/status/status.h"
#include "base/clock.h"

namespace genpin {

// While one lives, this thread's calls to any store fail with UNAVAILABLE once `timeout` has passed, or
// within a second of `stop`. A write may still have happened. They nest, and the first to end counts.
//
//   const StoreDeadline deadline(5s);
//   return catalog.GiveVerdict(id, Verdict::kDead);
//
// A directory store looks between its system calls, and cannot end one that hangs in the kernel.
class StoreDeadline {
 public:
  struct Terms {
    Instant end = Instant::max();
    std::vector<std::stop_token> stops;
  };

  explicit StoreDeadline(Duration timeout, std::stop_token stop = {});
  explicit StoreDeadline(std::stop_token stop);
  // For a thread that works for another, with that one's `Current()`.
  explicit StoreDeadline(const Terms& terms);
  StoreDeadline(const StoreDeadline&) = delete;
  StoreDeadline& operator=(const StoreDeadline&) = delete;
  ~StoreDeadline();

  static const Terms& Current();
  // Whether this thread's call may go on.
  static absl::Status Check();

 private:
  Terms outer_;
};

}  // namespace genpin
