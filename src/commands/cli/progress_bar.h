#pragma once

#include <mutex>
#include <string>
#include <string_view>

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
  std::string Line(double done, std::string_view detail, Instant now) const;
  void EndLine();

  const bool terminal_;
  std::mutex mutex_;
  std::string step_;
  std::string line_;
  double done_ = 0;
  Instant step_began_;
  Instant drawn_;
  bool line_open_ = false;
};

}  // namespace genpin
