#include "search/dealt/list_scorer.h"

#include <cfloat>
#include <cmath>
#include <numeric>

#include "search/dealt/query_kernels.h"

namespace genpin {
namespace {

constexpr size_t kPanel = ListPanel::kLists;
// The length of a rounded vector. The product of two fits 32 bits.
constexpr double kLength = 32'000;
constexpr double kLongestQuery = 1.01;

}  // namespace

ListScorer::ListScorer(MatrixView centroids)
    : pairs_((centroids.cols() + 1) / 2),
      mean_(centroids.cast<double>().colwise().sum() / std::max(1., static_cast<double>(centroids.rows()))),
      scales_((centroids.rows() + kPanel - 1) / kPanel * kPanel),
      errors_(stride()),
      rounded_(2 * pairs_ * stride()) {
  const double query_error = 0.51 * std::sqrt(centroids.cols()) / kLength;
  for (Eigen::Index list = 0; list < centroids.rows(); ++list) {
    const Eigen::RowVectorXd own = centroids.row(list).cast<double>() - mean_;
    scales_[list] = std::max(FLT_MIN, static_cast<float>(own.norm() / kLength / kLength));
    const double step = scales_[list] * kLength;
    const Eigen::RowVectorXd whole = (own / step).array().round();
    int16_t* const first = &rounded_[2 * ((list / kPanel * kPanel * pairs_) + (list % kPanel))];
    for (Eigen::Index i = 0; i < whole.size(); ++i)
      first[(i / 2 * 2 * kPanel) + (i % 2)] = static_cast<int16_t>(std::lrint(whole[i]));
    // By Cauchy-Schwarz. The last term is for float32, here and in the sums that compare scores.
    errors_[list] = static_cast<float>((kLongestQuery * (own - (step * whole)).norm()) +
                                       (query_error * step * whole.norm()) +
                                       (48 * ((0x1p-24 * (own.norm() + mean_.norm())) + FLT_MIN)));
  }
}

ListScorer::Queries ListScorer::Round(MatrixView queries) const {
  const size_t count = queries.rows();
  std::vector<int16_t> rounded(count * 2 * pairs_);
  std::vector<float> offsets(count);
  for (size_t i = 0; i < count; ++i) {
    std::ranges::transform(RowOf(queries, i), &rounded[i * 2 * pairs_], [](float value) {
      return static_cast<int16_t>((value * float{kLength}) + std::copysign(0.5F, value));
    });
    offsets[i] =
        static_cast<float>(std::transform_reduce(mean_.begin(), mean_.end(), RowOf(queries, i).begin(), 0.));
  }
  return {std::move(rounded), std::move(offsets)};
}

void ListScorer::Score(const Queries& queries, size_t panel, float* scores) const {
  const size_t first = panel * kPanel;
  ScorePanel({&rounded_[2 * first * pairs_], &scales_[first], &errors_[first], pairs_},
             queries.rounded.data(), queries.offsets, scores + first, stride());
}

}  // namespace genpin
