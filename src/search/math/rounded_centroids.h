// Finds each point's best centroid from products at 8 bits, which bound the scores. Only the few centroids
// that the bounds leave are scored in float32, so the result is that of scoring all.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/math/matrix.h"

namespace genpin {

// A centroid's score is its product with the point, less half of its squared length. Thread-safe.
class RoundedCentroids {
 public:
  // Centroids lie in panels of so many. A panel has four bytes of each, and then the next four.
  static constexpr size_t kPanel = 64;
  // So many points are scored together.
  static constexpr size_t kAtOnce = 6;
  // For a point that the bounds leave too many centroids for.
  static constexpr uint32_t kUndecided = UINT32_MAX;

  // It suits the instruction set that is in use now.
  explicit RoundedCentroids(Matrix centroids);

  // Sets `best` for each of the `points`.
  void Find(const Matrix& points, std::span<uint32_t> best) const;

  // For the kernel. Each array is by centroid, and padded to whole panels.
  struct Panels {
    size_t fours;  // of bytes, in a vector
    hwy::AlignedVector<int8_t> bytes;
    hwy::AlignedVector<int32_t> starts;  // take off what the points' bias adds
    hwy::AlignedVector<float> scales;
    hwy::AlignedVector<float> lengths;
    hwy::AlignedVector<float> biases;
  };
  // Times a centroid's length, `slack` bounds what the rounding of both takes off their product.
  struct Point {
    float scale;
    float slack;
  };

 private:
  uint32_t Best(const float* point, std::span<const float> bounds) const;

  Matrix centroids_;
  Panels panels_;
  float worst_error_ = 0;  // of a centroid's rounding, over its length
};

}  // namespace genpin
