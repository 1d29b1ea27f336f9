#include "search/plan/tie_breaker.h"

#include <algorithm>

#include "search/math/matrix.h"

namespace genpin {

// The items' covariance times their mean. The mean alone would be mostly what all items share, such as a bias
// slot, along which they nearly tie. The widest spread of one item stands in for a mean of zero.
std::vector<float> TieBreaker(const Items& items) {
  constexpr size_t kEnough = 4096;
  const size_t count = std::min(kEnough, items.size());
  const auto item = [&](size_t i) -> Eigen::VectorXd {
    return ViewOf(items.Row(i * items.size() / count).Copy(), 1).col(0).cast<double>();
  };
  Eigen::VectorXd mean = Eigen::VectorXd::Zero(static_cast<Eigen::Index>(items.dim));
  Eigen::VectorXd direction = mean;
  Eigen::VectorXd widest = mean;
  for (size_t i = 0; i < count; ++i) mean += item(i);
  mean /= static_cast<double>(std::max<size_t>(1, count));
  for (size_t i = 0; i < count; ++i) {
    const Eigen::VectorXd apart = item(i) - mean;
    direction += apart * apart.dot(mean);
    if (apart.squaredNorm() > widest.squaredNorm()) widest = apart;
  }
  if (direction.isZero(0)) direction = widest;
  if (direction.isZero(0)) direction[0] = 1;
  direction.stableNormalize();
  return {direction.begin(), direction.end()};
}

}  // namespace genpin
