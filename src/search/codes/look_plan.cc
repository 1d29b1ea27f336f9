#include "search/codes/look_plan.h"

#include <boost/math/distributions/normal.hpp>
#include <cmath>

#include "search/codes/sieve.h"
#include "search/format/limits.h"

namespace genpin {
namespace {

constexpr int kNever = kLevels + kClasses;
// How far a look's last level usually lies above one that it is taken at.
constexpr int kUsualReach = 18;

// The share of ordinary items that pass the sieve at `cosine`.
double SieveShare(size_t dim, double cosine, double cosine_spread) {
  const auto rotated_dim = static_cast<double>(RotatedDim(dim));
  // Of a code vector's square, this much lies along its item.
  const double along = 0.88 * static_cast<double>(CodeAxes(dim)) / rotated_dim;
  const double margin = SieveMargin(RotatedDim(dim), kSieveShare * kGuaranteedMissChance);
  return cdf(boost::math::normal(
                 0, std::sqrt((along * cosine_spread * cosine_spread) + ((1 - along) / rotated_dim))),
             (margin * std::sqrt((1 - along) * (1 - (cosine * cosine)))) - (std::sqrt(along) * cosine));
}

}  // namespace

float CosineSpread(const pb::SearchSettings& settings, size_t dim) {
  // Trained vectors use about half of their dimensions.
  return settings.cosine_spread() > 0 ? std::min(1.F, settings.cosine_spread())
                                      : std::sqrt(2 / static_cast<float>(dim + 1));
}

LookPlan::LookPlan(double miss_chance) : miss_chance_(miss_chance) {
  best_from_.fill(kNever);
  first_levels_.fill(kNever);
  until_.fill(kNever);
}

LookPlan::Tilts LookPlan::Study(size_t dim, size_t look, float cosine_spread) {
  const size_t rotated_dim = RotatedDim(dim);
  const boost::math::normal ordinary(kLooks[look].MeanShortfall(),
                                     ShortfallSpread(rotated_dim, kLooks[look], cosine_spread));
  Tilts tilts;
  Tuning tuning;
  for (int level = 0; level < kLevels; ++level) {
    tuning = Tune(rotated_dim, kLooks[look], {CosineAt(level), std::min(1., CosineAt(level + kUsualReach))},
                  miss_chance_, tuning.tilt);
    std::fill(tilts.begin() + level, tilts.end(), tuning.tilt);
    passing_[look][level] =
        tuning.shortfall < ordinary.mean() ? static_cast<float>(cdf(ordinary, tuning.shortfall)) : 1;
  }
  return tilts;
}

void LookPlan::Adopt(size_t dim, size_t look, int first_level, Tilts tilts, int steps_per_unit) {
  first_levels_[look] = first_level;
  const std::span own = std::span(tilts).subspan(first_level).first<kBarLevels>();
  own.back() = Tune(RotatedDim(dim), kLooks[look], Bars::CosinesOf(first_level, kBarLevels - 1), miss_chance_,
                    own.back())
                   .tilt;
  bars_[look].emplace(RotatedDim(dim), kLooks[look], first_level, own, steps_per_unit);
  std::ranges::fill(std::span(until_).subspan(look + 1), best_from_[look]);
}

LookPlan::LookPlan(size_t dim, double miss_chance, float cosine_spread, const Prices& prices)
    : LookPlan(miss_chance) {
  std::array<std::array<double, kLevels>, kNoLook + 1> costs;
  for (auto& of_look : costs) of_look.fill(HUGE_VAL);
  costs[kNoLook].fill(prices.row * kTileItems);
  std::vector<Tilts> tilts(kLooks.size());
  for (size_t look = 0; look < kLooks.size(); ++look) {
    if (!kLooks[look].Fits(CodeAxes(dim))) continue;
    tilts[look] = Study(dim, look, cosine_spread);
    for (int level = 0; level < kLevels; ++level) {
      if (passing_[look][level] == 1) continue;
      costs[look][level] =
          kLooks[look].Lines() +
          (kTileItems * ((passing_[look][level] * prices.pair) +
                         (SieveShare(dim, CosineAt(level), cosine_spread) * prices.sieved_row)));
    }
  }

  // Going down from the top, each look takes the stretch of levels over which it gains most on longer ones.
  std::ranges::copy(costs[kNoLook], costs_.begin());
  int top = kLevels;
  for (size_t look = 0; look < kLooks.size(); ++look) {
    double gain = 0;
    double most = 0;
    const int bottom = std::max(0, top + kLevelsBelow - kBarLevels);
    for (int level = top - 1; level >= bottom && costs[look][level] < HUGE_VAL; --level) {
      double other = HUGE_VAL;
      for (size_t longer = look + 1; longer <= kNoLook; ++longer)
        other = std::min(other, costs[longer][level]);
      gain += other - costs[look][level];
      if (gain <= most) continue;
      most = gain;
      best_from_[look] = level;
    }
    for (; top > best_from_[look]; --top) costs_[top - 1] = static_cast<float>(costs[look][top - 1]);
    if (best_from_[look] != kNever)
      Adopt(dim, look, std::max(0, best_from_[look] - kLevelsBelow), tilts[look], Bars::kFineSteps);
  }
}

LookPlan LookPlan::ForUnevenTiles(size_t dim, double miss_chance, float cosine_spread) {
  // A look's last level passes this share, and higher ones would save little more.
  constexpr float kFewEnough = 1e-3F;
  constexpr int kLeastApart = 4;
  // Bars are set again for each group, after its scan has emptied the cache.
  constexpr int kCoarseSteps = 32;
  LookPlan plan(miss_chance);
  int first = kLevels - kBarLevels + kLeastApart;
  for (size_t look = 0; look < kLooks.size() && first > 1; look += 2) {
    if (!kLooks[look].Fits(CodeAxes(dim))) continue;
    const Tilts tilts = plan.Study(dim, look, cosine_spread);
    first -= kLeastApart;
    while (first > 1 && plan.passing_[look][first + kBarLevels - 2] <= kFewEnough) --first;
    plan.best_from_[look] = first = std::max(1, first);
    plan.Adopt(dim, look, first, tilts, kCoarseSteps);
  }
  return plan;
}

double LookPlan::Passing(size_t look, int level) const {
  const int last = std::min(kLevels, first_levels_[look] + kBarLevels) - 1;
  return level < first_levels_[look] ? 1 : passing_[look][std::min(level, last)];
}

size_t LookPlan::For(int level, int usual_class) const {
  size_t look = 0;
  while (look < kNoLook && level < From(look, usual_class)) ++look;
  return look;
}

void LookPlan::ShareBars(size_t dim) {
  Starts& starts = shared_starts_.emplace();
  for (size_t look = 0; look < kLooks.size(); ++look) {
    if (!bars_[look]) continue;
    std::vector<double> picked;
    for (int rank = 0; rank < kLooks[look].ranks[0]; ++rank)
      picked.insert(picked.end(), 2, TypicalCoordinate(RotatedDim(dim), rank));
    starts[look] = bars_[look]->For(picked, miss_chance_);
  }
}

}  // namespace genpin
