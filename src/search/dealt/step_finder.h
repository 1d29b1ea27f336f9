// A loose query needs only the steps of its rotated coordinates (shapes.h). Float32 gives nearly all of those
// for sure, in half the time. The few that lie near an edge are worked out again in float64.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/codes/rotation.h"

namespace genpin {

// For one group. Immutable and thread-safe.
class StepFinder {
 public:
  explicit StepFinder(const Rotation& rotation);

  struct Query {
    const float* vector;
    double inverse_length;  // after the map
    float length;           // before it
  };
  // Sets `steps` [queries, axes].
  void Find(std::span<const Query> queries, int16_t* steps) const;

 private:
  RowMajor<double> axes_;
  // Each has a few dimensions, since the error of a sum grows with its length.
  std::vector<PackedMatrix<float>> pieces_;
  std::vector<float> errors_;  // by axis, the most for a query of length 1
};

}  // namespace genpin
