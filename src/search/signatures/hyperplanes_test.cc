#include "search/signatures/hyperplanes.h"

#include <gmock/gmock.h>

#include <Eigen/LU>
#include <bit>
#include <numeric>

#include "search/signatures/test_targets.h"

namespace genpin {
namespace {

using testing::ElementsAre;

template <class Values>
uint64_t Digest(const Values& values, uint64_t digest = 0) {
  for (const uint64_t value : values) digest = (std::rotl(digest, 5) ^ value) * 0x9e3779b97f4a7c15;
  return digest;
}

// A gateway of one release sends its picks to replicas of another. If these values change, such a cluster
// loses most of each answer and reports no error, so the protocol's version must change with them.
TEST(Hyperplanes, ASeedGivesTheSameInEveryRelease) {
  constexpr uint64_t kSeed = 0xfedcba9876543210;
  constexpr Eigen::Index kDim = 24;
  EXPECT_THAT(Flat(Gaussians(1, 3, kSeed)), ElementsAre(0.11973574F, 0.798364937F, -1.37506568F));
  const Matrix query = Eigen::RowVectorXf::LinSpaced(kDim, -11, 12);
  pb::SearchSettings settings;
  for (int i = 0; i < kDim * kDim; ++i)
    settings.add_residual_map(i % (kDim + 1) == 0 ? 2 : i % (kDim + 1) == 1);
  OnEveryTarget([&] {
    const Hyperplanes planes = Hyperplanes::Make(kDim, kSeed, settings).value();
    Picks picks;
    planes.Pick(ViewOf(Flat(query), kDim), {&picks, 1});
    EXPECT_EQ(Digest(picks.planes), 14109892849282807220U);
    std::vector<Bits> columns(kHyperplanes);
    planes.Sign(planes.Map(RowMajor<double>::Identity(kDim, kDim)).rowwise().normalized().cast<float>(),
                columns);
    uint64_t digest = 0;
    for (const Bits& column : columns) digest = Digest(column.words, digest);
    EXPECT_EQ(digest, 8207074054920293005U);
  });
}

TEST(Hyperplanes, PicksAreTheFarthestOnEachSideInOrder) {
  for (const size_t dim : {1, 2, 100, 300}) {
    const Matrix queries = Gaussians(27, dim, 1);
    const RowMajor<double> map = (Gaussians(dim, dim, 2) + (30 * Matrix::Identity(dim, dim))).cast<double>();
    pb::SearchSettings settings;
    settings.mutable_residual_map()->Assign(map.data(), map.data() + map.size());
    const RowMajor<double> mapped = queries.cast<double>() * map.inverse().transpose();
    const RowMajor<double> distances = mapped * Gaussians(kHyperplanes, dim, 3).cast<double>().transpose();
    const Hyperplanes planes = Hyperplanes::Make(dim, 3, settings).value();
    OnEveryTarget([&] {
      std::vector<Picks> picks(queries.rows());
      planes.Pick(ViewOf(Flat(queries), dim), picks);
      for (Eigen::Index query = 0; query < queries.rows(); ++query) {
        std::vector<uint16_t> order(kHyperplanes);
        std::iota(order.begin(), order.end(), 0);
        std::ranges::sort(order, {}, [&](uint16_t plane) { return distances(query, plane); });
        Picks expected;
        auto positive = order.rbegin();
        auto negative = order.begin();
        for (size_t i = 0; i < expected.planes.size(); ++i)
          expected.planes[i] = i % kStepPlanes < kStepPlanes / 2 ? *positive++ : *negative++;
        EXPECT_EQ(picks[query].planes, expected.planes);
        EXPECT_NEAR(picks[query].inverse_length * mapped.row(query).norm(), 1, 1e-6);
      }
    });
  }
}

TEST(Hyperplanes, ASignIsWrongOnlyWithinTheSlack) {
  constexpr size_t kItems = 70;
  for (const size_t dim : {size_t{2}, size_t{100}, kMaxDim}) {
    const RowMajor<double> normals = Gaussians(kHyperplanes, dim, 4).cast<double>();
    // Item i lies just outside the slack of hyperplane i, on either side.
    RowMajor<double> items = Gaussians(kItems, dim, 5).cast<double>();
    for (size_t i = 0; i < kItems; ++i) {
      const Eigen::RowVectorXd step = normals.row(i) / normals.row(i).squaredNorm();
      items.row(i) = (items.row(i) - (items.row(i).dot(normals.row(i)) * step)).normalized();
      items.row(i) += (i % 2 == 0 ? 1.01 : -1.01) * Hyperplanes::CosineSlack(dim) * step;
    }
    const RowMajor<double> products = items * normals.transpose();
    const Hyperplanes planes = Hyperplanes::Make(dim, 4, {}).value();
    OnEveryTarget([&] {
      std::vector<Bits> columns(kHyperplanes);
      planes.Sign(items.cast<float>(), columns);
      for (size_t i = 0; i < kItems; ++i) {
        for (size_t plane = 0; plane < kHyperplanes; ++plane) {
          if (std::abs(products(i, plane)) < Hyperplanes::CosineSlack(dim)) continue;
          ASSERT_EQ((columns[plane].words[i / 64] >> (i % 64)) & 1U, products(i, plane) > 0) << dim;
        }
      }
    });
  }
}

}  // namespace
}  // namespace genpin
