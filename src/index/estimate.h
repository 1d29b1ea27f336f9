// How many items of each list score above a threshold, if a list's scores are Gaussian.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace genpin {

// Lists as one query sees them. Each array is a whole number of blocks long.
struct ListScores {
  const float* means = nullptr;  // minus infinity for a list that is left out
  const float* deviations = nullptr;
  const float* sizes = nullptr;
  size_t count = 0;
};

struct Summit {
  float mean = 0;   // the highest of any list
  float reach = 0;  // the highest mean plus some deviations
};

// Sets `deviations` to the length of (head_unit * heads[i], tail_unit * tails[i]).
Summit CombineSpreads(std::span<const float> means, const float* heads, float head_unit, const float* tails,
                      float tail_unit, float reach_deviations, float* deviations);

// Some lists, in their order. Keep one for many queries.
class Selection {
 public:
  // Picks the lists whose mean is within `deviations` of `threshold`, or above it.
  void Pick(const ListScores& lists, float threshold, float deviations);

  size_t size() const { return size_; }
  const uint32_t* numbers() const { return numbers_.data(); }
  const ListScores& lists() const { return picked_; }

 private:
  size_t size_ = 0;
  ListScores picked_;
  std::vector<uint32_t> numbers_;
  std::vector<float> means_;
  std::vector<float> deviations_;
  std::vector<float> sizes_;
};

struct Tail {
  float items = 0;
  float density = 0;  // items for each unit of score, at the threshold
};

// The items expected above `threshold`, in the lists that are at least `deviations` below it.
Tail ExpectedAbove(const ListScores& lists, float threshold, float deviations);

}  // namespace genpin
