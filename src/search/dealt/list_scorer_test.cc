#include "search/dealt/list_scorer.h"

#include "search/codes/test_targets.h"

namespace genpin {
namespace {

TEST(ListScorer, NoScoreIsTooLowAndNoneFarTooHigh) {
  for (const size_t dim : {1, 5, 128, 1001}) {
    Matrix queries = Gaussians(7, dim, 1);
    queries.rowwise().normalize();
    queries.row(0) = -1.005F * Eigen::RowVectorXf::Unit(queries.cols(), 0);
    // All of its roundings go one way, and along the first centroid.
    queries.row(1).setConstant(100.49F / 32'000);
    for (const auto& [size, offset] :
         {std::pair{1.F, 0.F}, {1.F, 1000.F}, {1e17F, 0.F}, {1e-33F, 0.F}, {0.F, 1.F}}) {
      Matrix centroids = size * Gaussians(70, dim, 2);
      centroids.row(0).setConstant(size);
      centroids.row(69) -= centroids.colwise().sum().eval();
      const Eigen::VectorXd spreads = centroids.cast<double>().rowwise().norm();
      centroids.array() += offset;
      const ListScorer scorer(ViewOf(Flat(centroids), dim));
      const Eigen::MatrixXd exact = queries.cast<double>() * centroids.cast<double>().transpose();
      OnEveryTarget([&] {
        Matrix scores(queries.rows(), scorer.stride());
        const ListScorer::Queries rounded = scorer.Round(ViewOf(Flat(queries), dim));
        for (const size_t panel : {1, 0}) scorer.Score(rounded, panel, scores.data());
        for (Eigen::Index list = 0; list < exact.cols(); ++list) {
          const Eigen::VectorXd over = scores.col(list).cast<double>() - exact.col(list);
          ASSERT_GE(over.minCoeff(), 0) << dim << " " << size << " " << offset;
          ASSERT_LE(over.maxCoeff(), (std::sqrt(dim) * ((7e-5 * spreads[list]) + (4e-6 * offset) + 1e-33)));
        }
      });
    }
  }
}

}  // namespace
}  // namespace genpin
