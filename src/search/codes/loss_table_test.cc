#include "search/codes/loss_table.h"

#include <gtest/gtest.h>

#include "search/codes/test_trials.h"

namespace genpin {
namespace {

// How often the tests for `need` lose an item at `cosine`, by plain simulation, with the worst shape that is
// allowed.
double LossRate(const LossTable& table, size_t dim, int need, double cosine, int trials) {
  std::mt19937_64 random(need);
  std::array<int, kShapes.size()> lost{};
  for (int trial = 0; trial < trials; ++trial) {
    const RotatedQuery query(NormalVector(RotatedDim(dim), random));
    const Eigen::VectorXd z = query.Item(1, NormalVector(query.dim(), random));
    const Eigen::VectorXd item = query.Item(cosine, NormalVector(query.dim(), random));
    int sum = 0;
    for (size_t axis = 0; axis < CodeAxes(dim); ++axis)
      sum += WeightOf(StepOf(z(axis))) * ((2 * CodeOf(item(axis))) - 3);
    const bool sieved = table.cuts[need] != 0 && sum < table.cuts[need] * CutUnit(CodeAxes(dim));
    for (size_t shape = table.least_shapes[need]; shape < kShapes.size(); ++shape) {
      const int start = table.starts[shape][need];
      const bool looked =
          start != 0 && start + query.Shortfall(kShapes[shape].look, item) > kShapes[shape].Highest();
      lost[shape] += sieved || looked ? 1 : 0;
    }
  }
  return static_cast<double>(std::ranges::max(lost)) / trials;
}

void ExpectTrueChances(const LossTable& table, size_t dim, double least_share) {
  constexpr int kTrials = 8000;
  for (const auto [need, has] : {std::pair(5, 5), {20, 20}, {40, 40}, {40, 36}, {56, 56}}) {
    SCOPED_TRACE(testing::Message() << need << " " << has);
    const double stated = ChanceOf(table.Code(need, has));
    const double rate = LossRate(table, dim, need, CosineAtDepth(has), kTrials);
    EXPECT_LE(rate, stated + (3 * std::sqrt(stated / kTrials)));
    EXPECT_GE(rate, least_share * stated);
  }
}

TEST(LossTable, TheBuiltInChancesAreTrueAndNearlyReached) {
  ExpectTrueChances(LossTable::For(100), 100, 0.4);
}

TEST(LossTable, SoAreThoseThatAreDrawn) {
  ExpectTrueChances(LossTable::From(LossDraws::Draw(192, 30'000, 1)), 192, 0.1);
}

// Fails if a shape, a step or an allowed chance changes, and experiments/loss_table is not run again.
TEST(LossTable, TheBuiltInOneAgreesWithNewDraws) {
  const LossDraws draws = LossDraws::Draw(128, 50'000, 1);
  const LossTable& table = LossTable::For(128);
  for (int need = 0; need < kDepths; ++need) {
    for (int has = 0; has <= need; ++has) {
      const double stated = ChanceOf(table.Code(need, has)) * static_cast<double>(draws.draws);
      const auto lost = [&](size_t test, int highest, int start) {
        return start == 0 ? 0 : draws.lost[test][has][highest - start];
      };
      for (size_t shape = table.least_shapes[need]; shape < kShapes.size(); ++shape) {
        ASSERT_LE(lost(shape, kShapes[shape].Highest(), table.starts[shape][need]) +
                      lost(LossDraws::kSieve, 255, table.cuts[need]),
                  stated + (5 * std::sqrt(stated)) + 3)
            << need << " " << has << " " << shape;
      }
    }
  }
}

TEST(LossTable, GreaterDepthsOnlyForgiveMore) {
  const LossTable& table = LossTable::For(128);
  for (const LossTable::ByDepth& starts : table.starts) {
    EXPECT_TRUE(std::ranges::is_sorted(starts, std::greater()));
    EXPECT_EQ(starts.back(), 0);
  }
  EXPECT_TRUE(std::ranges::is_sorted(table.cuts, std::greater()));
  EXPECT_TRUE(std::ranges::is_sorted(table.least_shapes));
  EXPECT_EQ(table.Code(kDepths - 1, kDepths - 1), kNoChance);
  for (int extra = 0; extra < kDepths; ++extra) {
    for (int need = extra; need < kDepths; ++need)
      ASSERT_LE(table.Worst(extra), std::ranges::min(std::span(table.codes[need]).first(need - extra + 1)));
  }
  // Which keeps the mean recall of the shortest answers.
  EXPECT_LT(ChanceOf(table.Worst(table.usual_extra_depth)), 0.035);
  EXPECT_GT(ChanceOf(table.Worst(table.usual_extra_depth - 1)), 0.035);
  EXPECT_LT(ChanceOf(table.Worst(0)), 0.2);

  const LossTable::ByDepth cheapest = table.CheapestShapes(128, 0.3, 1);
  for (int depth = 0; depth < kDepths; ++depth) EXPECT_GE(cheapest[depth], table.least_shapes[depth]);
}

TEST(LossTable, IsStoredWhole) {
  const std::string bytes = LossTable::For(128).Bytes();
  EXPECT_EQ(LossTable::Parse(bytes)->codes, LossTable::For(128).codes);
  EXPECT_EQ(LossTable::Parse(bytes)->usual_extra_depth, 6);
  EXPECT_FALSE(LossTable::Parse(bytes.substr(1)).ok());
  EXPECT_FALSE(LossTable::Parse(bytes + "x").ok());
  EXPECT_FALSE(LossTable::Parse(std::string(bytes.size(), '\xff')).ok());
}

}  // namespace
}  // namespace genpin
