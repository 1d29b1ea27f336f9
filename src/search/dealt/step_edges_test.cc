// Inputs on which float32 alone gets steps wrong.
#include <cmath>

#include "search/codes/shapes.h"
#include "search/codes/test_targets.h"
#include "search/dealt/step_finder.h"

namespace genpin {
namespace {

Rotation RotationWith(const Matrix& map) {
  pb::SearchSettings settings;
  settings.mutable_residual_map()->Assign(map.data(), map.data() + map.size());
  return Rotation::Make(map.cols(), 5, settings).value();
}

void ExpectStepsOfFloat64(const Rotation& rotation, const Matrix& vectors) {
  ASSERT_TRUE(vectors.allFinite());
  const auto [coordinates, lengths] = rotation.Rotate(ViewOf(Flat(vectors), rotation.dim()));
  std::vector<StepFinder::Query> queries;
  RowMajor<double> exact = coordinates;
  for (Eigen::Index i = 0; i < vectors.rows(); ++i) {
    queries.emplace_back(vectors.row(i).data(), 1 / std::max(lengths[i], 1e-30),
                         vectors.row(i).cast<double>().norm());
    exact.row(i) *= lengths[i] * queries.back().inverse_length;
    if (lengths[i] == 0) exact.row(i).setZero();
  }
  const StepFinder finder(rotation);
  OnEveryTarget([&] {
    constexpr double kRounding = 1e-12;  // of float64
    std::vector<int16_t> steps(exact.size());
    finder.Find(queries, steps.data());
    size_t wrong = 0;
    for (size_t i = 0; const double value : Flat(exact)) {
      const int step = steps[i++];
      if (step < StepOf(value - kRounding) || step > StepOf(value + kRounding)) ++wrong;
    }
    EXPECT_EQ(wrong, 0);
  });
}

// Moves each vector a little, so that one of its coordinates lies as near to an edge as float32 allows.
Matrix OnEdges(const Rotation& rotation, Matrix vectors) {
  if (rotation.dim() == 1) return vectors;
  for (int round = 0; round < 6; ++round) {
    const auto [coordinates, lengths] = rotation.Rotate(ViewOf(Flat(vectors), rotation.dim()));
    for (Eigen::Index i = 0; i < vectors.rows(); ++i) {
      const Eigen::Index number = i % coordinates.cols();
      Eigen::RowVectorXd axis(vectors.cols());
      for (Eigen::Index k = 0; k < axis.size(); ++k) axis[k] = rotation.query_axes().At(k, number);
      const double gap = std::remainder(coordinates(i, number), 1. / kStepsPerUnit) * lengths[i];
      vectors.row(i) -= (gap / axis.squaredNorm() * axis).cast<float>();
    }
  }
  return vectors;
}

TEST(StepEdges, HoldInAnyDimension) {
  for (const size_t dim : {1, 2, 31, 32, 33, 128, 129, 160, 1025}) {
    SCOPED_TRACE(dim);
    const Rotation rotation = Rotation::Make(dim, 5, {}).value();
    ExpectStepsOfFloat64(rotation, OnEdges(rotation, Gaussians(301, dim, 6)));
  }
}

TEST(StepEdges, HoldWhereSumsOverflowOrUnderflow) {
  const Rotation rotation = Rotation::Make(128, 5, {}).value();
  const Matrix units = OnEdges(rotation, Gaussians(301, 128, 7).rowwise().normalized());
  for (const float length : {0.F, 1e-44F, 1e-39F, 1e-31F, 0x1p-99F, 0x1p64F, 0x1p127F}) {
    SCOPED_TRACE(length);
    ExpectStepsOfFloat64(rotation, length * units);
  }
}

TEST(StepEdges, HoldUnderMapsOfAnySize) {
  for (const float size : {1e-38F, 1e-19F, 1e19F, 1e29F, 1e38F}) {
    SCOPED_TRACE(size);
    const Rotation rotation = RotationWith(size * Matrix::Identity(64, 64));
    ExpectStepsOfFloat64(rotation, OnEdges(rotation, Gaussians(301, 64, 8).rowwise().normalized()));
  }
}

// The inverse map stretches a direction that the queries avoid.
TEST(StepEdges, HoldWhereTermsCancel) {
  for (const size_t dim : {2, 33, 128}) {
    const Matrix direction = Gaussians(1, dim, 9).normalized();
    for (const float shrunk : {1e-1F, 1e-3F, 2e-5F}) {
      SCOPED_TRACE(testing::Message() << dim << " " << shrunk);
      const Matrix map = Matrix::Identity(dim, dim) - ((1 - shrunk) * direction.transpose() * direction);
      const Rotation rotation = RotationWith(map);
      ExpectStepsOfFloat64(rotation, OnEdges(rotation, Gaussians(301, dim, 10) * map));
    }
  }
}

// The first term is just over 1, and float32 drops each of the next 31. The last puts the sum just past an
// edge.
TEST(StepEdges, HoldWhereAllRoundingsGoOneWay) {
  constexpr Eigen::Index kLast = 32;
  Matrix map = Matrix::Identity(kLast + 1, kLast + 1);
  map(0, 0) = 1e-2F;
  const Rotation rotation = RotationWith(map);
  const auto giving = [&](double term, Eigen::Index axis, Eigen::Index i) {
    return static_cast<float>(term / rotation.query_axes().At(i, axis));
  };
  Matrix vectors = Matrix::Zero(rotation.axes(), kLast + 1);
  for (Eigen::Index axis = 0; axis < vectors.rows(); ++axis) {
    for (Eigen::Index i = 0; i < kLast; ++i)
      vectors(axis, i) = giving(i == 0 ? 1.01 : 0.99 * 0x1p-24, axis, i);
  }
  for (int round = 0; round < 20; ++round) {
    const auto [coordinates, lengths] = rotation.Rotate(ViewOf(Flat(vectors), rotation.dim()));
    for (Eigen::Index axis = 0; axis < vectors.rows(); ++axis) {
      const double gap = std::remainder(coordinates(axis, axis), 1. / kStepsPerUnit) * lengths[axis];
      vectors(axis, kLast) += giving(1e-8 - gap, axis, kLast);
    }
  }
  ExpectStepsOfFloat64(rotation, vectors);
}

}  // namespace
}  // namespace genpin
