#include "search/codes/bars.h"

#include <boost/math/distributions/normal.hpp>
#include <cmath>
#include <numbers>
#include <utility>

#include "search/codes/descent.h"
#include "search/math/kernels.h"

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

// At least the logarithm of `value`, by at most 0.06. The bits of a float are nearly its logarithm already.
float LogAbove(float value) {
  constexpr float kMostBehind = 0.0861F;
  return std::numbers::ln2_v<float> *
         ((static_cast<float>(std::bit_cast<int32_t>(value)) * 0x1p-23F) - 127 + kMostBehind);
}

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

Bars::Bars(size_t rotated_dim, const Look& look, int first_level, std::span<const Tilt, kBarLevels> tilts)
    : rotated_dim_(static_cast<double>(rotated_dim)),
      look_(look),
      // The greatest shortfall then fits 16 bits, with each of its terms rounded up.
      unit_(static_cast<float>(2 * look.MeanShortfall()) / 65'000),
      terms_(std::bit_width(static_cast<unsigned>(look.HighWeight(0))) * kSteps) {
  for (int i = 0; i < kBarLevels; ++i) {
    const Cosines cosines = CosinesOf(first_level, i);
    inverse_leans_[i] = static_cast<float>(1 / tilts[i].lean);
    squared_peaks_[i] = static_cast<float>(std::exp(2 * LogPeak(tilts[i])) / kBlurUnit);
    log_factors_[i] = static_cast<float>(LogFactor(rotated_dim_, look, tilts[i]));
    for (size_t row = 0; row < terms_.size(); ++row) {
      const double z = static_cast<double>(row % kSteps) / kStepsPerUnit;
      const Term term = TermOf(z, 1 << (row / kSteps), cosines, tilts[i]);
      terms_[row][i] = static_cast<uint16_t>(std::ceil(term.log_moment / tilts[i].lean / unit_));
      terms_[row][kBarLevels + i] = static_cast<uint16_t>(term.blur / kBlurUnit);
    }
  }
}

Cosines Bars::CosinesOf(int first_level, int i) {
  const auto cosine = [&](int above) { return CosineAt(std::min(first_level + above, kLevels - 1)); };
  return {cosine(i), i == kBarLevels - 1 ? 1 : cosine(kBarLevels - 1)};
}

CounterStarts Bars::For(std::span<const double> picked, double miss_chance) const {
  std::array<const uint16_t*, 2 * kLooks.back().ranks[0]> rows;
  double squares = 0;
  for (int digit = 0; look_.Ranks(digit) > 0; ++digit) {
    for (int pick = 2 * look_.Ranks(digit + 1); pick < 2 * look_.Ranks(digit); ++pick) {
      const double z = picked[pick];
      squares += z * z;
      rows[pick] =
          terms_[(digit * kSteps) + static_cast<int>(z > 0 ? std::min(z * kStepsPerUnit, kSteps - 1.) : 0)]
              .data();
    }
  }
  static_assert(sizeof(Terms) == kRowShorts * sizeof(uint16_t));
  Terms sums;
  AddRows(std::span(rows).first(2 * look_.ranks[0]), sums.data());
  // The last term is for float32.
  const auto log_rest =
      static_cast<float>(-std::log(miss_chance * std::sqrt(1 - (squares / rotated_dim_))) + 1e-3);
  const int highest = (1 << look_.Digits()) - 1;
  CounterStarts starts;
  for (int i = 0; i < kBarLevels; ++i) {
    const float log_peak =
        LogAbove(squared_peaks_[i] / std::max(squared_peaks_[i], static_cast<float>(sums[kBarLevels + i]))) /
        2;
    // A shortfall of this or more has at most that chance, so the bar may be its whole part.
    const float unlikely =
        (unit_ * static_cast<float>(sums[i])) + ((log_factors_[i] + log_rest + log_peak) * inverse_leans_[i]);
    starts[i] = highest - static_cast<int>(std::max(0.F, std::min(static_cast<float>(highest), unlikely)));
  }
  const uint8_t last = starts.back();
  for (uint8_t& start : starts) start = std::min(start, last);
  return starts;
}

}  // namespace genpin
