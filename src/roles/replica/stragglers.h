// Holds replies back on purpose, for tests and benchmarks of the tail.
#pragma once

#include "absl/random/random.h"
#include "base/clock.h"
#include "base/file.h"

namespace genpin {

// One thread at a time.
class Stragglers {
 public:
  // `control` may come, change and go at any time. "0.01 100" delays 1% of replies by 100 ms.
  explicit Stragglers(Path control) : control_(std::move(control)) {}

  Duration NextDelay(Instant now);

 private:
  const Path control_;
  Instant read_at_;
  double share_ = 0;
  int delay_ms_ = 0;
  absl::InsecureBitGen random_;
};

}  // namespace genpin
