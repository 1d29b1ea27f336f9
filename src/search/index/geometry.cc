#include "search/index/geometry.h"

#include <Eigen/Eigenvalues>
#include <Eigen/QR>
#include <random>
#include <vector>

#include "base/status.h"
#include "base/threads.h"
#include "search/index/kernels.h"

namespace genpin {
namespace {

constexpr size_t kChunkRows = 8192;
constexpr size_t kSampleRows = 1 << 16;
// Directions with less than this share of the typical variance hold only noise, which must not be magnified.
constexpr float kNoise = 0.05F;

float Typical(const Eigen::VectorXf& variances) { return std::max(variances.mean(), 1e-30F); }

Matrix RandomRotation(Eigen::Index dim) {
  std::mt19937_64 random(dim);
  std::normal_distribution<double> normal;
  const Eigen::MatrixXd gaussian = Eigen::MatrixXd::NullaryExpr(dim, dim, [&] { return normal(random); });
  return Eigen::MatrixXd(gaussian.householderQr().householderQ()).cast<float>();
}

// Enough dimensions for most of a score's variance, if queries vary as the items do.
uint32_t HeadWidth(const Eigen::VectorXf& variances) {
  constexpr double kShare = 0.94;
  const Eigen::ArrayXd effects = variances.cast<double>().array().square();
  Eigen::Index width = 1;
  while (2 * width < effects.size() && effects.head(width).sum() < kShare * effects.sum()) ++width;
  // Where the spectrum is flat, half of the dimensions rule out too little to be worth a sieve.
  if (effects.head(width).sum() < 0.6 * effects.sum()) width = effects.size();
  // If the head ends with a cache line of the rows, a tail takes one line less.
  const auto lines = static_cast<Eigen::Index>(CodeWidth(width));
  return 4 * width > 3 * lines && lines < effects.size() ? lines : (width + 3) / 4 * 4;
}

}  // namespace

Matrix Product(const Matrix& left, const Matrix& right) {
  Matrix product(left.rows(), right.cols());
  MultiplyRows(Flat(left), left.cols(), Flat(right), product.data());
  return product;
}

Eigen::VectorXf Normalise(Matrix& rows) {
  Eigen::VectorXf lengths(rows.rows());
  for (Eigen::Index i = 0; i < rows.rows(); ++i) {
    const std::span row(rows.row(i).data(), rows.cols());
    lengths[i] = static_cast<float>(Normalise(row, row.data()));
  }
  return lengths;
}

absl::Status ForEachChunk(const ItemSource& items, absl::FunctionRef<absl::Status(size_t, Matrix&)> body) {
  const size_t count = items.ids().size();
  std::vector<absl::Status> outcomes((count + kChunkRows - 1) / kChunkRows);
  ParallelFor(outcomes.size(), [&](size_t chunk) {
    const size_t first = chunk * kChunkRows;
    Matrix rows(std::min(kChunkRows, count - first), items.dim());
    outcomes[chunk] = items.Read(first, rows.rows(), rows.data());
    if (outcomes[chunk].ok()) outcomes[chunk] = body(first, rows);
  });
  for (const absl::Status& outcome : outcomes) RETURN_IF_ERROR(outcome);
  return absl::OkStatus();
}

absl::StatusOr<Geometry> Geometry::Measure(const ItemSource& items) {
  const size_t count = items.ids().size();
  const size_t step = (count + kSampleRows - 1) / kSampleRows;
  Matrix sample((count + step - 1) / step, items.dim());
  RETURN_IF_ERROR(ForEachChunk(items, [&](size_t first, Matrix& rows) {
    if (!Normalise(rows).array().square().allFinite()) {
      return absl::InvalidArgumentError("the item vectors are so long that their products overflow float32");
    }
    for (size_t row = (first + step - 1) / step * step; row < first + rows.rows(); row += step) {
      sample.row(static_cast<Eigen::Index>(row / step)) = rows.row(static_cast<Eigen::Index>(row - first));
    }
    return absl::OkStatus();
  }));

  Geometry geometry;
  geometry.mean = sample.cast<double>().colwise().mean().cast<float>();
  sample.rowwise() -= geometry.mean;
  const Eigen::MatrixXd covariance = Product(sample.transpose(), sample).cast<double>() / sample.rows();
  const Eigen::SelfAdjointEigenSolver<Eigen::MatrixXd> solver(covariance);
  geometry.axes = solver.eigenvectors().rowwise().reverse().cast<float>();
  geometry.variances = solver.eigenvalues().reverse().cwiseMax(0).cast<float>();
  geometry.head_width = HeadWidth(geometry.variances);
  const Eigen::Index head = std::min<Eigen::Index>(geometry.head_width, sample.cols());
  const Eigen::Index tail = sample.cols() - head;
  geometry.rotation = geometry.axes;
  geometry.rotation.leftCols(head) *= RandomRotation(head);
  if (tail > 0) geometry.rotation.rightCols(tail) *= RandomRotation(tail);
  return geometry;
}

Matrix Geometry::Metric(float power) const {
  const float typical = Typical(variances);
  const Eigen::VectorXf factors = (variances.array() / typical).max(kNoise).pow((power - 1) / 2);
  return axes * factors.asDiagonal() * RandomRotation(axes.cols()) / std::sqrt(typical);
}

float Geometry::WhiteDimensions() const {
  return std::max(1.F, (variances.array() / (kNoise * Typical(variances))).min(1).sum());
}

}  // namespace genpin
