#include "search/build/weighted_sample.h"

#include <gtest/gtest.h>

#include <numeric>
#include <set>

namespace genpin {
namespace {

constexpr size_t kItems = 64'000;
constexpr size_t kDrawn = kItems / 16;

// Ids are row numbers. Those that `recent_step` divides are recent.
Items Drawn(const Matrix& catalog, size_t count, size_t recent_step = 0) {
  const MatrixView rows = ViewOf(Flat(catalog), catalog.cols());
  const MatrixView even = ViewOf(Flat(catalog).first(count * catalog.cols()), catalog.cols());
  std::vector<uint32_t> even_items(count);
  std::iota(even_items.begin(), even_items.end(), 0);
  Partition partition{.of_item = std::vector<Part>(catalog.rows()), .lists = {8, 1}, .first_recent = 1};
  for (size_t row = 0; recent_step > 0 && row < partition.of_item.size(); row += recent_step)
    partition.of_item[row] = 1;
  const Lists lists(even, partition.Of(even_items), partition.lists);
  WeightedSample sample(even, even_items, partition, lists);
  sample.Classify(0, rows, lists.AssignAll(rows, partition.of_item));
  sample.Draw(count, 1);
  sample.Collect(0, rows);
  std::vector<int64_t> ids(catalog.rows());
  std::iota(ids.begin(), ids.end(), 0);
  return std::move(sample).Finish(ids, {});
}

TEST(WeightedSample, FavoursLongItemsAndItsWeightsStillAddUp) {
  Matrix catalog = Gaussians(kItems, 16, 1);
  for (size_t row = 0; row < kItems; row += 20) catalog.row(static_cast<Eigen::Index>(row)) *= 3;
  const Items sample = Drawn(catalog, kDrawn);
  ASSERT_EQ(sample.size(), kDrawn);
  std::array<double, 2> drawn{};
  std::array<double, 2> weights{};
  for (size_t i = 0; i < sample.size(); ++i) {
    EXPECT_TRUE(std::ranges::equal(sample.Row(i).float32(), RowOf(catalog, sample.ids[i])));
    EXPECT_GE(sample.sampling.weights[i], 1);
    EXPECT_LT(sample.sampling.weights[i], 5 * 16);
    const size_t is_long = sample.ids[i] % 20 == 0 ? 1 : 0;
    ++drawn[is_long];
    weights[is_long] += sample.sampling.weights[i];
  }
  EXPECT_GT(drawn[1], 0.4 * kDrawn);
  EXPECT_NEAR(weights[1] / kItems, 0.05, 0.005);
  EXPECT_NEAR(weights[0] / kItems, 0.95, 0.08);
}

TEST(WeightedSample, IsEvenIfItemsAreAlike) {
  const Items sample = Drawn(Matrix::Zero(kItems, 4), kDrawn);
  ASSERT_EQ(sample.size(), kDrawn);
  for (const float weight : sample.sampling.weights) EXPECT_NEAR(weight, 16, 1);
}

TEST(WeightedSample, HasMoreOfTheRecentItemsInRunsOfTheirOwn) {
  constexpr size_t kStep = 32;
  const Items sample = Drawn(Gaussians(kItems, 16, 1), kDrawn, kStep);
  std::array<std::set<uint32_t>, 2> runs;
  double drawn = 0;
  double weight = 0;
  for (size_t i = 0; i < sample.size(); ++i) {
    const bool recent = sample.ids[i] % kStep == 0;
    runs[recent ? 1 : 0].insert(sample.runs[i]);
    EXPECT_EQ(sample.sampling.lists[i] == 8, recent);
    drawn += recent ? 1 : 0;
    weight += recent ? sample.sampling.weights[i] : 0;
  }
  EXPECT_GT(drawn, 1.6 * kDrawn / kStep);
  EXPECT_NEAR(weight * kStep / kItems, 1, 0.2);
  for (const uint32_t run : runs[1]) EXPECT_FALSE(runs[0].contains(run));
}

TEST(WeightedSample, TakesACatalogOfOne) {
  const Items sample = Drawn(Gaussians(1, 4, 1), 1);
  ASSERT_EQ(sample.size(), 1);
  EXPECT_EQ(sample.sampling.weights[0], 1);
}

}  // namespace
}  // namespace genpin
