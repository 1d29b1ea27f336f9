#include "search/signatures/looks.h"

#include <boost/math/distributions/normal.hpp>
#include <cmath>
#include <numbers>

namespace genpin {
namespace {

double Below(double deviations) { return std::erfc(-deviations / std::numbers::sqrt2) / 2; }

// The share of ordinary items that pass each bar. Their cosines are taken for normal, and so are their
// counts.
std::array<double, Look::kHighestBar + 1> PassingShares(double planes, double spread) {
  const boost::math::normal normal;
  const double tail = planes / 2 / kHyperplanes;
  const double distance = pdf(normal, quantile(normal, tail)) / tail;  // of a mean picked hyperplane
  constexpr int kPoints = 24;
  constexpr double kStep = 0.25;
  std::array<double, Look::kHighestBar + 1> shares{};
  for (int point = -kPoints; point <= kPoints; ++point) {
    const double slope = std::sinh(point * kStep * spread);
    const double each = std::clamp(Below(-distance * slope), 1e-6, 1 - 1e-6);
    const double weight = kStep * pdf(normal, point * kStep);
    for (size_t bar = 0; bar < shares.size(); ++bar)
      shares[bar] += weight * Below((static_cast<double>(bar) + 0.5 - (planes * each)) /
                                    std::sqrt(planes * each * (1 - each)));
  }
  return shares;
}

}  // namespace

float CosineSpread(const pb::SearchSettings& settings, size_t dim) {
  // Trained vectors use about half of their dimensions.
  return settings.cosine_spread() > 0 ? std::min(1.F, settings.cosine_spread())
                                      : std::sqrt(2 / static_cast<float>(dim + 1));
}

Looks::Looks(const Bars& bars, size_t dim, float cosine_spread, float row_cost)
    : slack_(Hyperplanes::CosineSlack(dim)) {
  costs_.fill(row_cost * kTileItems);
  for (size_t look = 0; look < kLookSteps.size(); ++look) {
    const auto planes = static_cast<double>(kLookSteps[look] * kStepPlanes);
    const auto shares = PassingShares(planes, cosine_spread);
    for (size_t level = 0; level < kLevels; ++level) {
      const size_t bar = bars.at(look, level);
      if (bar > Look::kHighestBar) continue;
      const double cost = planes + (shares[bar] * row_cost * kTileItems);
      if (cost >= costs_[level]) continue;
      costs_[level] = static_cast<float>(cost);
      looks_[level] = {kLookSteps[look], static_cast<uint8_t>(bar)};
    }
  }
}

}  // namespace genpin
