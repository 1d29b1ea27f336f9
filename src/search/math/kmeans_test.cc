#include "search/math/kmeans.h"

#include <gtest/gtest.h>

#include "hwy/highway.h"

namespace genpin {
namespace {

void ExpectNearest(const Matrix& points, size_t count) {
  const MatrixView view = ViewOf(Flat(points), points.cols());
  const Centroids centroids = Centroids::Train(view, count);
  for (Eigen::Index i = 0; const Nearest& found : centroids.AssignAll(view)) {
    const Eigen::VectorXd distances =
        (centroids.rows().cast<double>().rowwise() - points.row(i).cast<double>()).rowwise().norm();
    const double length = points.row(i++).cast<double>().norm();
    ASSERT_LE(std::pow(distances[found.centroid], 2),
              std::pow(distances.minCoeff(), 2) + (1e-5 * length * length));
    ASSERT_NEAR(found.distance, distances[found.centroid], 1e-5 * length);
  }
}

TEST(Centroids, EachPointGetsItsNearestThoughMostAreRuledOutAt8Bits) {
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    for (const size_t dim : {1, 30, 128}) {
      Matrix points = Gaussians(601, dim, dim);
      ExpectNearest(points, 150);
      ExpectNearest(points * 1e18F, 70);
      points.col(0) = points.col(0).cwiseSign() * 100;  // which leaves 8 bits nothing for the rest
      ExpectNearest(points, 150);
      ExpectNearest(Matrix::Zero(10, dim), 3);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace genpin
