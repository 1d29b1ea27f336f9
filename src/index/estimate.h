// How many items of each list score above a threshold, if a list's scores are Gaussian.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace genpin {

// Lists as one query sees them. Each array is a whole number of blocks long.
struct ListScores {
  const float* means = nullptr;
  const float* spreads = nullptr;  // times `unit` is the standard deviation of a list's scores
  const float* sizes = nullptr;
  size_t count = 0;
  float unit = 1;
};

// Some of those lists, in their order. Keep one for many queries.
class Selection {
 public:
  // Picks the lists whose mean is within `deviations` standard deviations of `threshold`, or above it.
  void Pick(const ListScores& lists, float threshold, float deviations);

  size_t size() const { return size_; }
  uint32_t number(size_t i) const { return numbers_[i]; }
  const ListScores& lists() const { return picked_; }

 private:
  size_t size_ = 0;
  ListScores picked_;
  std::vector<uint32_t> numbers_;
  std::vector<float> means_;
  std::vector<float> spreads_;
  std::vector<float> sizes_;
};

// The highest of the lists' means plus `deviations` standard deviations.
float HighestReach(const ListScores& lists, float deviations);

struct Tail {
  float items = 0;
  float density = 0;  // items for each unit of score, at the threshold
};

// The items expected above `threshold`, in the lists that are at least `deviations` below it.
Tail ExpectedAbove(const ListScores& lists, float threshold, float deviations);

}  // namespace genpin
