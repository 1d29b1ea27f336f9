// The catalog's overall shape, and the coordinates that the index derives from it.
#pragma once

#include <Eigen/Core>
#include <span>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "search/index/build.h"

namespace genpin {

using Matrix = Eigen::Matrix<float, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor>;

inline std::span<const float> Flat(const Matrix& matrix) {
  return {matrix.data(), static_cast<size_t>(matrix.size())};
}

// `left` times `right`, by the kernels for this processor.
Matrix Product(const Matrix& left, const Matrix& right);

// Brings each row to length 1, unless it is zero, and returns the lengths.
Eigen::VectorXf Normalise(Matrix& rows);

// Reads the catalog in chunks on all cores. `body` gets the first row's number and the rows.
// Returns the error of the earliest chunk that failed.
absl::Status ForEachChunk(const ItemSource& items, absl::FunctionRef<absl::Status(size_t, Matrix&)> body);

// Of the items' directions.
struct Geometry {
  static absl::StatusOr<Geometry> Measure(const ItemSource& items);

  // Maps centred vectors to coordinates in which each principal variance is raised to `power`.
  Matrix Metric(float power) const;

  // How many directions vary alike in Metric(0).
  float WhiteDimensions() const;

  Eigen::RowVectorXf mean;
  Matrix axes;  // the principal axes as columns, widest first
  Eigen::VectorXf variances;
  // Orthogonal. It puts the widest axes into the first `head_width` dimensions, and evens out the
  // dimensions within the head and within the tail, since that loses least in rounding to 8 bits.
  Matrix rotation;
  uint32_t head_width = 0;
};

}  // namespace genpin
