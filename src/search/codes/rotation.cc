#include "search/codes/rotation.h"

#include <Eigen/LU>
#include <Eigen/QR>
#include <algorithm>
#include <cmath>

#include "search/codes/item_kernels.h"

namespace genpin {
namespace {

// Far above what publish fits, and low enough that mapping in double precision loses nothing that counts.
constexpr double kWorstCondition = 1e6;

// A corner of a uniformly random rotation. The Q of a Gaussian matrix is the first columns of one, once the
// diagonal of its R is made positive, and so is the transpose.
RowMajor<double> RandomAxes(size_t dim, uint64_t seed) {
  const size_t whole = RotatedDim(dim);
  const size_t columns = std::min(dim, CodeAxes(dim));
  const Eigen::HouseholderQR<Eigen::MatrixXd> factors(Gaussians(whole, columns, seed).cast<double>());
  Eigen::MatrixXd q = factors.householderQ() * Eigen::MatrixXd::Identity(whole, columns);
  q *= (std::sqrt(whole) * factors.matrixQR().diagonal().cwiseSign()).asDiagonal();
  if (columns == dim) return q;
  return q.topRows(dim).transpose();
}

}  // namespace

absl::StatusOr<Rotation> Rotation::Make(size_t dim, uint64_t seed, const pb::SearchSettings& settings) {
  Rotation rotation;
  rotation.dim_ = dim;
  const RowMajor<double> axes = RandomAxes(dim, seed);
  if (settings.residual_map().empty()) {
    rotation.item_axes_ = rotation.query_axes_ = PackedMatrix<double>(axes.transpose());
    return rotation;
  }
  const absl::Status unusable =
      absl::FailedPreconditionError("the manifest's residual map is unusable; publish again");
  if (std::cmp_not_equal(settings.residual_map_size(), dim * dim) || dim > rotation.axes()) return unusable;
  const RowMajor<double> map = ViewOf(settings.residual_map(), dim).cast<double>();
  const RowMajor<double> inverse = map.inverse();
  if (!(map.norm() * inverse.norm() < kWorstCondition)) return unusable;
  rotation.residual_map_ = PackedMatrix<double>(map);
  rotation.item_axes_ = PackedMatrix<double>(Times(map, PackedMatrix<double>(axes.transpose())));
  rotation.query_axes_ = PackedMatrix<double>(RowMajor<double>(axes * inverse).transpose());
  return rotation;
}

RowMajor<double> Rotation::Map(const RowMajor<double>& residuals) const {
  if (residual_map_.stride() == 0) return residuals;
  return Times(residuals, residual_map_).leftCols(residuals.cols());
}

void Rotation::Encode(std::span<const double> residuals, CodeWord* words, CodeSums* sums) const {
  const size_t count = residuals.size() / dim_;
  thread_local hwy::AlignedVector<double> all;
  all.resize(std::max(all.size(), count * item_axes_.stride()));
  item_axes_.Multiply(residuals.data(), count, all.data());
  for (size_t i = 0; i < count; ++i, words += axes() / kWordAxes) {
    const std::span coordinates(&all[i * item_axes_.stride()], axes());
    // All axes together keep a length. Where some are left out, there is no map.
    const double radius = dim_ > axes() ? std::sqrt(SumOfSquares(residuals.subspan(i * dim_, dim_)))
                                        : std::sqrt(SumOfSquares(coordinates) / static_cast<double>(axes()));
    sums[i] = CodeItem(coordinates, radius, words);
  }
}

Rotation::Rotated Rotation::Rotate(MatrixView queries) const {
  // Eigen's cast goes through the stack, and takes as long as the product.
  const RowMajor<double> exact = queries.unaryExpr([](float value) { return double{value}; });
  Rotated rotated{Times(exact, query_axes_).leftCols(axes())};
  // All axes together keep a length. Where some are left out, there is no map.
  rotated.lengths = dim() > axes() ? Eigen::VectorXd(exact.rowwise().norm())
                                   : rotated.coordinates.rowwise().norm() / std::sqrt(axes());
  rotated.coordinates.array().colwise() *= rotated.lengths.array().inverse().eval();
  return rotated;
}

}  // namespace genpin
