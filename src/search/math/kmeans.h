#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "search/math/matrix.h"

namespace genpin {

struct Nearest {
  uint32_t centroid = 0;
  float distance = 0;
};

class RoundedCentroids;

// Thread-safe.
class Centroids {
 public:
  // At most `count` centroids of `points`, by k-means on all cores. There must be a point.
  static Centroids Train(MatrixView points, size_t count);

  const Matrix& rows() const { return rows_; }

  // Fills `out`, with one for each point.
  void Assign(MatrixView points, std::span<Nearest> out) const;
  // Likewise, on all cores.
  std::vector<Nearest> AssignAll(MatrixView points) const;

 private:
  explicit Centroids(Matrix rows);

  Matrix rows_;
  Eigen::RowVectorXf origin_;  // taken off both sides, so that a large common part does not drown the rest
  std::shared_ptr<const RoundedCentroids> rounded_;
  // For the points that it leaves undecided.
  PackedMatrix<float> packed_;
  std::vector<float> biases_;
};

}  // namespace genpin
