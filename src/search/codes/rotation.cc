#include "search/codes/rotation.h"

#include <Eigen/LU>
#include <Eigen/QR>
#include <algorithm>
#include <cmath>

#include "search/codes/code_kernels.h"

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
  rotation.axes_ = RandomAxes(dim, seed);
  if (settings.residual_map().empty()) {
    rotation.query_axes_ = PackedMatrix<double>(rotation.axes_.transpose());
    return rotation;
  }
  const absl::Status unusable =
      absl::FailedPreconditionError("the manifest's residual map is unusable; publish again");
  if (std::cmp_not_equal(settings.residual_map_size(), dim * dim) || dim > rotation.axes()) return unusable;
  const RowMajor<double> map = ViewOf(settings.residual_map(), dim).cast<double>();
  const RowMajor<double> inverse = map.inverse();
  if (!(map.norm() * inverse.norm() < kWorstCondition)) return unusable;
  rotation.residual_map_ = PackedMatrix<double>(map);
  rotation.query_axes_ = PackedMatrix<double>(RowMajor<double>(rotation.axes_ * inverse).transpose());
  return rotation;
}

RowMajor<double> Rotation::Map(const RowMajor<double>& residuals) const {
  if (residual_map_.stride() == 0) return residuals;
  return Times(residuals, residual_map_).leftCols(residuals.cols());
}

std::vector<CodeSums> Rotation::Encode(const RowMajor<double>& directions, std::span<Codes> codes) const {
  constexpr Eigen::Index kWord = 64;
  constexpr size_t kAtOnce = 32;  // axes, whose coordinates fit the nearest cache
  alignas(64) std::array<double, kAtOnce * kWord> coordinates;
  std::vector<CodeSums> sums;
  RowMajor<double> some(kWord, directions.cols());
  for (Eigen::Index item = 0; item < directions.rows(); item += kWord) {
    const Eigen::Index count = std::min(kWord, directions.rows() - item);
    some.topRows(count) = directions.middleRows(item, count);
    some.bottomRows(kWord - count).setZero();
    const PackedMatrix<double> items(some.transpose());
    std::array<double, kWord> products{};
    std::array<double, kWord> squares{};
    for (size_t axis = 0; axis < codes.size(); axis += kAtOnce) {
      items.Multiply(RowOf(axes_, axis).data(), kAtOnce, coordinates.data());
      StoreCodes(coordinates, item / kWord, &codes[axis]);
      AddCodeSums(coordinates, products.data(), squares.data());
    }
    for (Eigen::Index i = 0; i < count; ++i) sums.emplace_back(products[i], squares[i]);
  }
  return sums;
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
