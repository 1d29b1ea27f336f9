#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "search/codes/bars.h"

namespace genpin {

// Judges audited answers by what their generation promises. Not thread-safe.
class RecallAlarm {
 public:
  // A mean is judged over at least this many answers at a time.
  static constexpr size_t kWindow = 128;

  struct Finding {
    double recall;
    uint32_t count = kLeastAnswer;  // of its request
  };
  // Logs and returns the number of answers that fell short. A `mean_recall` of 0 promises the floor to each
  // answer, but to those under kLeastAnswer only on average. A mean falls short for a whole window, if it is
  // too low for chance to explain.
  size_t Judge(uint64_t generation, double mean_recall, std::span<const Finding> findings);

 private:
  size_t JudgeWindow(uint64_t generation, double mean_recall);

  std::map<uint64_t, std::vector<double>> windows_;  // by generation, since several may serve
};

}  // namespace genpin
