// Every bar of a plan against the chance of exceeding it, measured by importance sampling.
#include <gtest/gtest.h>

#include <boost/math/distributions/normal.hpp>
#include <cmath>

#include "search/codes/test_trials.h"

namespace genpin {
namespace {

// Draws an item's random part at the picks from normal values that lean toward failing, and weighs each draw
// by its exact density on the sphere. A poor `tilt` adds noise, but no bias.
double ChanceOver(int bar, double dim, const Look& look, std::span<const double> picked, double cosine,
                  const Tilt& tilt) {
  constexpr int kDraws = 1000;
  const boost::math::normal_distribution<
      double, boost::math::policies::policy<boost::math::policies::promote_double<false>>>
      normal;
  struct Coordinate {
    std::array<double, 5> below{0, 0, 0, 0, 1};  // each code, before leaning
    std::discrete_distribution<int> codes;
  };
  std::vector<Coordinate> coordinates(picked.size());
  const auto picks = static_cast<double>(picked.size());
  const double unpicked = dim - std::inner_product(picked.begin(), picked.end(), picked.begin(), 0.);
  double log_scale = std::lgamma((dim - 1) / 2) - std::lgamma((dim - 1 - picks) / 2) +
                     (picks / 2 * std::log(2 * tilt.deviation * tilt.deviation / dim)) -
                     (std::log(unpicked / dim) / 2);
  for (int pick = 0; auto& [below, codes] : coordinates) {
    std::array<double, 4> masses;
    for (int code = 0; code < 4; ++code) {
      const double edge =
          (((code - 1) * kOuterEdge) - (cosine * picked[pick])) / std::sqrt(1 - (cosine * cosine));
      if (code < 3) below[code + 1] = cdf(normal, (edge - (tilt.mean * picked[pick])) / tilt.deviation);
      masses[code] =
          (below[code + 1] - below[code]) * std::exp(tilt.lean * ShortfallAt(look, pick | 1, code));
    }
    codes = {masses.begin(), masses.end()};
    log_scale += std::log(std::reduce(masses.begin(), masses.end()));
    ++pick;
  }

  std::mt19937_64 random(bar);
  double sum = 0;
  for (int draw = 0; draw < kDraws; ++draw) {
    double log_weight = log_scale;
    double along = 0;
    double squares = 0;
    int shortfall = 0;
    for (int pick = 0; auto& [below, codes] : coordinates) {
      const int code = codes(random);
      const double deviations =
          quantile(normal, std::uniform_real_distribution(below[code], below[code + 1])(random));
      const double w = (tilt.mean * picked[pick]) + (tilt.deviation * deviations);
      log_weight += deviations * deviations / 2;
      along += w * picked[pick];
      squares += w * w;
      shortfall += ShortfallAt(look, pick++ | 1, code);
    }
    const double room = 1 - ((squares + (along * along / unpicked)) / dim);
    if (shortfall > bar && room > 0)
      sum += std::exp(log_weight - (tilt.lean * shortfall) + ((dim - picks - 3) / 2 * std::log(room)));
  }
  return sum / kDraws;
}

// The greatest share of the plan's chance that any bar uses, if all are `lower` by so much.
double MostUsed(size_t dim, const LookPlan& plan, int lower) {
  std::mt19937_64 random(dim);
  double most = 0;
  for (size_t look = 0; look < kLooks.size(); ++look) {
    if (!plan.bars(look)) continue;
    Tilt tilt;
    for (int level = plan.first_level(look); level < std::min(kLevels, plan.first_level(look) + kBarLevels);
         ++level) {
      const RotatedQuery query(NormalVector(dim, random));
      const int bar = query.Bar(plan, look, level);
      if (bar == INT_MAX) continue;
      tilt = Tune(dim, kLooks[look], {CosineAt(level), CosineAt(level)}, plan.miss_chance(), tilt).tilt;
      most = std::max(most, ChanceOver(bar - lower, static_cast<double>(dim), kLooks[look],
                                       query.Picked(kLooks[look]), CosineAt(level), tilt));
    }
  }
  return most / plan.miss_chance();
}

double MostUsed(size_t dim, int lower) {
  return MostUsed(dim, LookPlan(dim, kGuaranteedMissChance, CosineSpread({}, dim), {8}), lower);
}

TEST(BarChances, ThoseOfADealtShardKeepTheStrictChance) {
  for (const size_t dim : {128, 256}) {
    const double used = MostUsed(
        dim, LookPlan::ForUnevenTiles(dim, kGuaranteedMissChance * kAnyLookShare, CosineSpread({}, dim)), 0);
    EXPECT_LT(used, 1) << dim;
    EXPECT_GT(used, 0.1) << dim;
  }
}

TEST(BarChances, EveryBarKeepsTheGuaranteedChance) {
  for (const size_t dim : {size_t{128}, kMostAxes, kMaxDim}) {
    const double used = MostUsed(dim, 0);
    EXPECT_LT(used, 1) << dim;
    EXPECT_GT(used, 0.1) << "bars this lenient waste time, or this test is wrong";
  }
}

// An item far above its level lies close to the query, so it misses every edge that the query does.
TEST(BarChances, ABarHoldsAtEveryHigherCosine) {
  constexpr size_t kDim = 128;
  const LookPlan plan(kDim, kGuaranteedMissChance, CosineSpread({}, kDim), {8});
  std::mt19937_64 random(1);
  for (size_t look = 0; look < kLooks.size(); ++look) {
    if (!plan.bars(look)) continue;
    const Eigen::VectorXd ordinary = NormalVector(kDim, random);
    // All coordinates of the second lie just inside the outer edge, but for one.
    Eigen::VectorXd flat = ordinary.array().sign() + (0.01 * ordinary.array());
    flat[0] = 4.5;
    for (const RotatedQuery& query : {RotatedQuery(ordinary), RotatedQuery(flat)}) {
      const int first = plan.first_level(look);
      for (const int level : {first + kLevelsBelow, first + 20, first + 29}) {
        const int bar = level < kLevels ? query.Bar(plan, look, level) : INT_MAX;
        Tilt tilt;
        for (int above = level; bar != INT_MAX && above < kLevels; above += 6) {
          const double cosine = CosineAt(above);
          tilt = Tune(kDim, kLooks[look], {cosine, cosine}, kGuaranteedMissChance, tilt).tilt;
          EXPECT_LT(ChanceOver(bar, kDim, kLooks[look], query.Picked(kLooks[look]), cosine, tilt),
                    kGuaranteedMissChance)
              << look << " " << level << " " << above;
        }
        EXPECT_LE(query.Shortfall(kLooks[look], query.Item(1, Eigen::VectorXd::Unit(kDim, 1))), bar) << look;
      }
    }
  }
}

TEST(BarChances, ThatTestCatchesBarsOneTooLow) { EXPECT_GT(MostUsed(128, 1), 2); }

}  // namespace
}  // namespace genpin
