#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace genpin {

// Judges audited answers by what their generation promises. Not thread-safe.
class RecallAlarm {
 public:
  // A mean is judged over at least this many answers at a time.
  static constexpr size_t kWindow = 128;

  // Logs and returns the number of answers that fell short. With a `mean_recall` of 0, those are the ones
  // under the floor. Otherwise they are a whole window, if its mean is too low for chance to explain.
  size_t Judge(uint64_t generation, double mean_recall, std::span<const double> recalls);

 private:
  uint64_t generation_ = 0;
  std::vector<double> window_;
};

}  // namespace genpin
