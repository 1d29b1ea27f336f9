#include "search/codes/rotation.h"

#include <gmock/gmock.h>

#include <Eigen/LU>

#include "search/codes/prepared_queries.h"
#include "search/codes/test_targets.h"
#include "search/codes/test_trials.h"

namespace genpin {
namespace {

using testing::ElementsAre;

// [dim, axes]
RowMajor<double> AxesOf(const Rotation& rotation) {
  const Matrix identity = Matrix::Identity(rotation.dim(), rotation.dim());
  return rotation.Rotate(ViewOf(Flat(identity), rotation.dim())).coordinates;
}

// Copies of a shard then lose the same items, so that an answer does not depend on which one gave it.
TEST(Rotation, ASeedGivesTheSameOnEveryMachine) {
  constexpr uint64_t kSeed = 0xfedcba9876543210;
  EXPECT_THAT(Flat(Gaussians(1, 3, kSeed)), ElementsAre(0.11973574F, 0.798364937F, -1.37506568F));
  const Eigen::RowVectorXd first =
      Gaussians(128, 24, kSeed).col(0).cast<double>().normalized() * std::sqrt(128);
  OnEveryTarget([&] { EXPECT_TRUE(AxesOf(Rotation::Make(24, kSeed, {}).value()).row(0).isApprox(first)); });
}

TEST(Rotation, ItsAxesAreThoseOfARotationInThePaddedDimension) {
  for (const size_t dim : {1, 100, 128, 300, 1056}) {
    const RowMajor<double> axes = AxesOf(Rotation::Make(dim, 1, {}).value()) / std::sqrt(RotatedDim(dim));
    ASSERT_EQ(axes.cols(), CodeAxes(dim));
    const RowMajor<double> tall = dim > CodeAxes(dim) ? axes : RowMajor<double>(axes.transpose());
    const RowMajor<double> products = Times(RowMajor<double>(tall.transpose()), PackedMatrix<double>(tall));
    EXPECT_TRUE(products.leftCols(tall.cols()).isIdentity(1e-12)) << dim;
    // Without its signs, a QR factorisation leaves a negative diagonal.
    EXPECT_LT(std::abs(axes.trace()), 4) << dim;
  }
}

TEST(Rotation, PicksAndBarsAreThoseOfTheMappedQuery) {
  for (const size_t dim : {1, 2, 100, 300}) {
    const Matrix queries = Gaussians(27, dim, 1).rowwise().normalized();
    const RowMajor<double> map = (Gaussians(dim, dim, 2) + (30 * Matrix::Identity(dim, dim))).cast<double>();
    pb::SearchSettings settings;
    settings.mutable_residual_map()->Assign(map.data(), map.data() + map.size());
    const RowMajor<double> mapped = queries.cast<double>() * map.inverse().transpose();
    const RowMajor<double> coordinates =
        mapped.rowwise().normalized() * AxesOf(Rotation::Make(dim, 3, {}).value());
    const Rotation rotation = Rotation::Make(dim, 3, settings).value();
    EXPECT_TRUE(rotation.Map(RowMajor<double>::Identity(dim, dim)).isApprox(map));
    const LookPlan plan(dim, kGuaranteedMissChance, 0.1F, {8});
    OnEveryTarget([&] {
      const auto share_of = [](size_t query) { return query % 2 == 0 ? 1 : kAnyLookShare; };
      const PreparedQueries prepared(ViewOf(Flat(queries), dim), rotation, plan, share_of);
      for (Eigen::Index query = 0; query < queries.rows(); ++query) {
        EXPECT_NEAR(prepared[query].inverse_length * mapped.row(query).norm(), 1, 1e-6);
        const CodedQuery& coded = *prepared[query].coded;
        for (size_t look = 0; look < kLooks.size(); ++look) {
          if (!plan.bars(look)) continue;
          std::vector<double> picked(2 * kLooks[look].ranks[0]);
          for (size_t i = 0; i < picked.size(); ++i)
            picked[i] = (i % 2 == 0 ? -1 : 1) * coordinates(query, coded.picks[i] / kAxisWords);
          const std::vector<double> expected = RotatedQuery(coordinates.row(query)).Picked(kLooks[look]);
          EXPECT_THAT(picked, testing::Pointwise(testing::DoubleNear(1e-3), expected));
          EXPECT_EQ(std::set(coded.picks.begin(), coded.picks.begin() + picked.size()).size(), picked.size());
          EXPECT_EQ(coded.starts[look],
                    plan.bars(look)->For(picked, share_of(query) * kGuaranteedMissChance));
        }
      }
    });
  }
}

TEST(Rotation, CodesAreRightEvenBesideTheirEdges) {
  constexpr size_t kItems = 70;
  for (const size_t dim : {2, 100, 300, 1030}) {
    const Rotation rotation = Rotation::Make(dim, 4, {}).value();
    const RowMajor<double> axes = AxesOf(rotation);
    // Item i lies just beside an edge of axis i.
    RowMajor<double> items = Gaussians(kItems, dim, 5).cast<double>().rowwise().normalized();
    for (size_t i = 0; i < kItems; ++i) {
      const double aim = ((static_cast<double>(i % 3) - 1) * kOuterEdge) + (i % 2 == 0 ? 1e-11 : -1e-11);
      const Eigen::RowVectorXd along = axes.col(i).normalized();
      const double cosine = std::clamp(aim / axes.col(i).norm(), -1., 1.);
      const Eigen::RowVectorXd across = (items.row(i) - (items.row(i).dot(along) * along)).normalized();
      items.row(i) = (cosine * along) + (std::sqrt(1 - (cosine * cosine)) * across);
    }
    const RowMajor<double> coordinates = items * axes;
    OnEveryTarget([&] {
      std::vector<Codes> codes(rotation.axes());
      EncodeTile(rotation, 3 * items, codes);
      for (size_t i = 0; i < kItems; ++i) {
        const auto bit = [&](const Bits& bits) { return bits.words[i / 64] >> (i % 64) & 1U; };
        for (size_t axis = 0; axis < codes.size(); ++axis)
          ASSERT_EQ((2 * bit(codes[axis].high)) + bit(codes[axis].low), CodeOf(coordinates(i, axis))) << dim;
      }
    });
  }
}

}  // namespace
}  // namespace genpin
