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

LookPlan::LookPlan(size_t dim, double miss_chance, float cosine_spread, const Prices& prices, size_t stride)
    : miss_chance_(miss_chance) {
  const size_t rotated_dim = RotatedDim(dim);
  std::array<std::array<double, kLevels>, kNoLook + 1> costs;
  for (auto& of_look : costs) of_look.fill(HUGE_VAL);
  costs[kNoLook].fill(prices.row * kTileItems);
  std::vector<std::array<Tilt, kLevels + kBarLevels>> tilts(kLooks.size());
  for (size_t look = 0; look < kLooks.size(); look += stride) {
    if (!kLooks[look].Fits(CodeAxes(dim))) continue;
    const boost::math::normal ordinary(kLooks[look].MeanShortfall(),
                                       ShortfallSpread(rotated_dim, kLooks[look], cosine_spread));
    Tuning tuning;
    for (int level = 0; level < kLevels; ++level) {
      tuning = Tune(rotated_dim, kLooks[look], {CosineAt(level), std::min(1., CosineAt(level + kUsualReach))},
                    miss_chance, tuning.tilt);
      std::fill(tilts[look].begin() + level, tilts[look].end(), tuning.tilt);
      if (tuning.shortfall < kLooks[look].MeanShortfall())
        costs[look][level] =
            kLooks[look].Lines() +
            (kTileItems * ((cdf(ordinary, tuning.shortfall) * prices.pair) +
                           (SieveShare(dim, CosineAt(level), cosine_spread) * prices.sieved_row)));
    }
  }

  // Going down from the top, each look takes the stretch of levels over which it gains most on longer ones.
  std::ranges::copy(costs[kNoLook], costs_.begin());
  best_from_.fill(kNever);
  first_levels_.fill(kNever);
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
    if (best_from_[look] == kNever) continue;
    const int first = first_levels_[look] = std::max(0, best_from_[look] - kLevelsBelow);
    Tilt& last = tilts[look][first + kBarLevels - 1];
    last = Tune(rotated_dim, kLooks[look], Bars::CosinesOf(first, kBarLevels - 1), miss_chance, last).tilt;
    bars_[look].emplace(rotated_dim, kLooks[look], first,
                        std::span(tilts[look]).subspan(first).first<kBarLevels>());
  }
  until_[0] = kNever;
  for (size_t look = 0; look < kNoLook; ++look) until_[look + 1] = std::min(until_[look], best_from_[look]);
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
