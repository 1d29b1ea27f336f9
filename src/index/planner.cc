#include "index/planner.h"

#include <algorithm>
#include <cmath>

namespace genpin {
namespace {

constexpr float kAnyDeviations = -std::numeric_limits<float>::infinity();

// Finds where `items` are expected, between `low` (where more are) and `high`, by Newton's method
// on the count's logarithm, with bisection when that leaves the bracket.
float Solve(const ListScores& lists, float items, float low, Tail at_low, float high) {
  constexpr int kSteps = 16;
  float threshold = low;
  Tail tail = at_low;
  for (int step = 0; step < kSteps; ++step) {
    const float excess = std::log(tail.items / items);
    if (std::abs(excess) < 0.06F) return threshold;
    (excess > 0 ? low : high) = threshold;
    threshold += excess * tail.items / tail.density;
    if (!(threshold > low && threshold < high)) threshold = (low + high) / 2;
    tail = ExpectedAbove(lists, threshold, kAnyDeviations);
  }
  return low;
}

}  // namespace

float EstimateThreshold(const ListScores& lists, float items, float total_items, Selection& scratch) {
  // Lists further than this below a threshold add little, and leaving them out errs on the low side.
  constexpr float kNear = 2.7F;
  if (2 * items > total_items) return kNoThreshold;
  const float high = HighestReach(lists, kNear);
  float gap = (high - HighestReach(lists, 0)) * 0.9F + 1e-4F * std::abs(high) + 1e-30F;
  for (int attempt = 0; attempt < 24; ++attempt, gap *= 1.5F) {
    const float low = high - gap;
    scratch.Pick(lists, low, kNear);
    const Tail tail = ExpectedAbove(scratch.lists(), low, kAnyDeviations);
    if (tail.items >= items) return Solve(scratch.lists(), items, low, tail, high + gap);
  }
  return kNoThreshold;
}

float ChooseDepth(const ListScores& lists, float threshold, float depth, float budget, Selection& near) {
  // Lists this much deeper than the cut hold a twentieth of what the cut leaves out.
  constexpr float kBeyond = 0.6F;
  constexpr float kStep = 0.15F;
  for (;; depth += kStep) {
    near.Pick(lists, threshold, depth + kBeyond);
    if (!(ExpectedAbove(near.lists(), threshold, depth).items > budget)) return depth;
  }
}

}  // namespace genpin
