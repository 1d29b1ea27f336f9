// A few numbers that tell whether two vectors are the same. A digest would not do, since an item tower's last
// bits depend on its batch and its machine.
#pragma once

#include <array>
#include <cmath>
#include <span>

#include "base/mix.h"

namespace genpin {

// Sums of the vector's values with random weights. All releases must agree on it.
using VectorSketch = std::array<float, 4>;

inline VectorSketch SketchOf(std::span<const float> vector) {
  VectorSketch sketch{};
  for (size_t axis = 0; axis < vector.size(); ++axis) {
    uint64_t bits = Mix(axis);
    for (float& sum : sketch) {
      sum += vector[axis] * static_cast<float>(static_cast<int16_t>(bits));
      bits >>= 16;
    }
  }
  return sketch;
}

inline bool AreAlike(const VectorSketch& one, const VectorSketch& other) {
  constexpr double kTolerance = 0.01;
  double apart = 0;
  double length = 0;
  for (size_t i = 0; i < one.size(); ++i) {
    apart += std::abs(one[i] - other[i]);
    length += std::abs(one[i]);
  }
  return apart <= kTolerance * length;
}

}  // namespace genpin
