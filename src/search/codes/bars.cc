#include "search/codes/bars.h"

#include <boost/math/distributions/normal.hpp>
#include <cmath>
#include <numbers>
#include <utility>

#include "search/codes/bar_kernels.h"
#include "search/codes/descent.h"

namespace genpin {
namespace {

// What one pick adds to the bound.
struct Term {
  double log_moment;  // of exp(lean * shortfall)
  double blur;        // half the chance that two tilted draws of the shortfall differ by 1
};

// For a query's coordinate of `z`, if the item's random part is normal. A lower z only makes shortfalls
// greater.
//
// At any of the cosines, the item's coordinate is at least the lesser of its values at their two ends. At a
// cosine of 1 that is z itself.
Term TermOf(double z, int high_weight, const Cosines& cosines, const Tilt& tilt) {
  const auto below = [&](double edge) {
    if (z <= 0 || (cosines.most >= 1 && z <= edge)) return 1.;
    const auto needed = [&](double cosine) {
      return cosine >= 1 ? -HUGE_VAL : (edge - (cosine * z)) / std::sqrt(1 - (cosine * cosine));
    };
    const double deviations =
        (std::max(needed(cosines.least), needed(cosines.most)) - (tilt.mean * z)) / tilt.deviation;
    return std::erfc(-deviations / std::numbers::sqrt2) / 2;
  };
  const std::array reached = high_weight == 1
                                 ? std::array{below(0), 0., 0., 0.}
                                 : std::array{below(kOuterEdge), below(0), below(-kOuterEdge), 0.};
  const double step = std::exp(tilt.lean * std::max(1, high_weight / 2));
  double moment = 1 - reached[0];
  double neighbours = 0;
  double last = moment;
  double leaning = step;
  for (size_t steps = 1; steps < reached.size(); ++steps, leaning *= step) {
    const double mass = leaning * (reached[steps - 1] - reached[steps]);
    moment += mass;
    neighbours += mass * std::exchange(last, mass);
  }
  return {std::max(0., std::log(moment)), high_weight > 2 ? 0 : neighbours / moment / moment};
}

// Chernoff's bound supposes that the tilted sum always equals the bar. But it takes no value with a chance
// over exp(-v) I0(v), where v is the sum of the blurs. That is under this, over the root of v.
constexpr double kMostPeak = 0.469;

double LogPeak(const Tilt& tilt) { return std::log(kMostPeak / -std::expm1(-tilt.lean)); }

}  // namespace

double LogMoment(double z, int high_weight, const Cosines& cosines, const Tilt& tilt) {
  return TermOf(z, high_weight, cosines, tilt).log_moment;
}

double LogFactor(double rotated_dim, const Look& look, const Tilt& tilt) {
  const double dim = rotated_dim;
  const double picks = 2 * look.ranks[0];
  const double power = (dim - picks - 3) / 2;
  const double variance = tilt.deviation * tilt.deviation;
  int sign = 0;
  return lgamma_r((dim - 1) / 2, &sign) - lgamma_r(power + 1, &sign) +
         (picks / 2 * std::log(2 * variance / dim)) + (power * (std::log(2 * power * variance / dim) - 1)) +
         (dim * (1 + (tilt.mean * tilt.mean)) / (2 * variance));
}

double TypicalCoordinate(size_t rotated_dim, double rank) {
  return -quantile(boost::math::normal(), (rank + 0.6) / static_cast<double>(CodeAxes(rotated_dim)));
}

double ShortfallSpread(size_t rotated_dim, const Look& look, double cosine_spread) {
  const boost::math::normal normal;
  double slope = 0;  // of the shortfall against the cosine
  double variance = 0;
  for (int rank = 0; rank < look.ranks[0]; ++rank) {
    const double z = TypicalCoordinate(rotated_dim, rank);
    const int weight = look.HighWeight(rank);
    const double step = std::max(1, weight / 2);
    const double outer = weight == 1 ? 0 : 2;  // edges that count, besides 0
    slope += 2 * z * step * (pdf(normal, 0) + (outer * pdf(normal, kOuterEdge)));
    variance += 2 * step * step * (0.25 + (2 * outer * cdf(normal, -kOuterEdge)));
  }
  // A rotation keeps the cosine, which independent coordinates would blur by this variance.
  const double blur = 1 / static_cast<double>(rotated_dim);
  return std::sqrt(variance + (slope * slope * ((cosine_spread * cosine_spread) - blur)));
}

Tuning Tune(size_t rotated_dim, const Look& look, const Cosines& cosines, double miss_chance,
            const Tilt& near) {
  // A few ranks of each weight stand for all.
  constexpr int kParts = 3;
  struct Part {
    double z;
    int high_weight;
    double picks;
  };
  std::vector<Part> parts;
  const auto dim = static_cast<double>(rotated_dim);
  double unpicked = 1;
  for (int digit = 0; look.Ranks(digit) > 0; ++digit) {
    const double ranks = static_cast<double>(look.Ranks(digit) - look.Ranks(digit + 1)) / kParts;
    for (int part = 0; part < kParts; ++part) {
      const double z = TypicalCoordinate(rotated_dim, look.Ranks(digit + 1) + ((part + 0.5) * ranks) - 0.5);
      parts.emplace_back(z, 1 << digit, 2 * ranks);
      unpicked -= 2 * ranks * z * z / dim;
    }
  }
  const auto shortfall = [&](const Tilt& tilt, double chance) {
    double log_bound = LogFactor(dim, look, tilt) - (std::log(unpicked) / 2);
    double blur = 0;
    for (const Part& part : parts) {
      const Term term = TermOf(part.z, part.high_weight, cosines, tilt);
      log_bound += part.picks * term.log_moment;
      blur += part.picks * term.blur;
    }
    log_bound += std::min(0., LogPeak(tilt) - (std::log(blur) / 2));
    return (log_bound - std::log(chance)) / tilt.lean;
  };

  // Near a chance of 1 the best lean would be none. Past kMostLean the shortfall is under 1 already.
  const double aim = std::min(0.1, miss_chance);
  constexpr double kMostLean = 25;
  const Tilt best = Descend(near, {&Tilt::lean, &Tilt::mean, &Tilt::deviation}, 1e-4, [&](const Tilt& tilt) {
    return tilt.lean < kMostLean ? shortfall(tilt, aim) : HUGE_VAL;
  });
  return {best, shortfall(best, miss_chance)};
}

Bars::Bars(size_t rotated_dim, const Look& look, int first_level, std::span<const Tilt, kBarLevels> tilts,
           int steps_per_unit)
    : terms_{.steps_per_unit = steps_per_unit,
             .rotated_dim = static_cast<double>(rotated_dim),
             .look = look,
             // The greatest shortfall then fits 16 bits, with each of its terms rounded up.
             .unit = static_cast<float>(2 * look.MeanShortfall()) / 65'000} {
  terms_.picks.resize(std::bit_width(static_cast<unsigned>(look.HighWeight(0))) * terms_.steps());
  for (int i = 0; i < kBarLevels; ++i) {
    const Cosines cosines = CosinesOf(first_level, i);
    terms_.inverse_leans[i] = static_cast<float>(1 / tilts[i].lean);
    terms_.squared_peaks[i] = static_cast<float>(std::exp(2 * LogPeak(tilts[i])) / BarTerms::kBlurUnit);
    terms_.log_factors[i] = static_cast<float>(LogFactor(terms_.rotated_dim, look, tilts[i]));
    for (size_t row = 0; BarTerms::OfAPick& own : terms_.picks) {
      const double z = static_cast<double>(row % terms_.steps()) / steps_per_unit;
      const Term term = TermOf(z, 1 << (row++ / terms_.steps()), cosines, tilts[i]);
      own[i] = static_cast<uint16_t>(std::ceil(term.log_moment / tilts[i].lean / terms_.unit));
      own[kBarLevels + i] = static_cast<uint16_t>(term.blur / BarTerms::kBlurUnit);
    }
  }
}

Cosines Bars::CosinesOf(int first_level, int i) {
  const auto cosine = [&](int above) { return CosineAt(std::min(first_level + above, kLevels - 1)); };
  return {cosine(i), i == kBarLevels - 1 ? 1 : cosine(kBarLevels - 1)};
}

CounterStarts Bars::For(std::span<const double> picked, double miss_chance) const {
  return FindCounterStarts(terms_, picked, miss_chance);
}

}  // namespace genpin
