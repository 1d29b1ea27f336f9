#pragma once

#include <string>
#include <string_view>

#include "absl/synchronization/mutex.h"
#include "base/clock.h"
#include "base/progress.h"

namespace genpin {

// Shows one step at a time on standard error: a line that is redrawn on a terminal, and otherwise a
// new line for each step and every few seconds. Thread-safe.
class ProgressBar {
 public:
  ProgressBar();
  ~ProgressBar();

  // `done` runs from 0 to 1 within a step. `detail` is free text after the bar.
  void Show(std::string_view step, double done, std::string_view detail = "");
  // Prints text that stays, such as a report.
  void Print(std::string_view text);
  // Valid while the bar lives.
  Progress AsProgress();

 private:
  std::string Line(double done, std::string_view detail, Instant now) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void EndLine() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const bool terminal_;
  absl::Mutex mutex_;
  std::string step_ ABSL_GUARDED_BY(mutex_);
  std::string line_ ABSL_GUARDED_BY(mutex_);
  double done_ ABSL_GUARDED_BY(mutex_) = 0;
  Instant step_began_ ABSL_GUARDED_BY(mutex_);
  Instant step_ended_ ABSL_GUARDED_BY(mutex_);
  Instant drawn_ ABSL_GUARDED_BY(mutex_);
  bool line_open_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace genpin
