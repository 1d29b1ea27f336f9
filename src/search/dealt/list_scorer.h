// Scores queries against the centroids of all lists, which are the same in every shard.
#pragma once

#include <cstdint>
#include <vector>

#include "search/math/matrix.h"

namespace genpin {

// Every replica does this for every query, so it works in 16 bits. Immutable and thread-safe.
class ListScorer {
 public:
  explicit ListScorer(MatrixView centroids);

  // The number of lists, rounded up to whole panels.
  size_t stride() const { return scales_.size(); }

  struct Queries {
    std::vector<int16_t> rounded;
    std::vector<float> offsets;
  };
  // None is longer than 1.01. The result serves for any shard of the generation.
  Queries Round(MatrixView queries) const;
  // Sets the scores of one panel's lists, in `scores` [queries, stride()], to at least the true ones.
  void Score(const Queries& queries, size_t panel, float* scores) const;

 private:
  size_t pairs_;  // of dimensions
  // A centroid less the mean is rounded, so a catalog far from the origin loses nothing.
  Eigen::RowVectorXd mean_;
  std::vector<float> scales_;  // of a product
  std::vector<float> errors_;
  hwy::AlignedVector<int16_t> rounded_;  // [panels, pairs_, a panel's lists, 2]
};

}  // namespace genpin
