#include "search/dealt/step_finder.h"

#include "search/codes/shapes.h"
#include "search/codes/test_targets.h"

namespace genpin {
namespace {

// So many that float32 alone would get dozens of steps wrong.
TEST(StepFinder, GivesTheStepsOfFloat64) {
  constexpr size_t kQueries = 3001;
  for (const size_t dim : {7, 128, 150}) {
    pb::SearchSettings settings;
    Matrix map = Gaussians(dim, dim, 1);
    map.col(0) *= 1e-2F;
    settings.mutable_residual_map()->Assign(map.data(), map.data() + map.size());
    const Rotation rotation = Rotation::Make(dim, 2, settings).value();
    // They avoid the direction that the inverse map stretches, so their sums cancel.
    Matrix vectors = Gaussians(kQueries, dim, 3) * map.transpose();
    vectors.row(0) *= 1e-25F;
    const auto [coordinates, lengths] = rotation.Rotate(ViewOf(Flat(vectors), dim));
    std::vector<StepFinder::Query> queries;
    queries.reserve(kQueries);
    for (Eigen::Index i = 0; i < vectors.rows(); ++i)
      queries.emplace_back(vectors.row(i).data(), 1 / lengths[i], vectors.row(i).cast<double>().norm());
    std::vector<int16_t> expected(coordinates.size());
    std::ranges::transform(Flat(coordinates), expected.begin(), StepOf);
    const StepFinder finder(rotation);
    OnEveryTarget([&] {
      std::vector<int16_t> steps(expected.size());
      finder.Find(queries, steps.data());
      EXPECT_EQ(steps, expected) << dim;
    });
  }
}

}  // namespace
}  // namespace genpin
