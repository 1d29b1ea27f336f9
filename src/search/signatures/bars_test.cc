// The bars against a second integral, and that integral against real hyperplanes. A chance of 1e-9 cannot be
// seen by waiting, so the second step is taken where misses are common.
#include "search/signatures/bars.h"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>
#include <numbers>
#include <numeric>

namespace genpin {
namespace {

constexpr size_t kLooks = kLookSteps.size();

double Density(double x) { return std::exp(-x * x / 2) / std::sqrt(2 * std::numbers::pi); }
double Tail(double x) { return std::erfc(x / std::numbers::sqrt2) / 2; }
double CosineAt(size_t level) { return static_cast<double>(level) / kLevels; }

// Shares no step with bars.cc: an even grid of distances, a density with its own constant, and Simpson's rule
// for Owen's T.
class Formula {
 public:
  explicit Formula(size_t look) : picked_(static_cast<int>(kLookSteps[look] * kStepPlanes / 2)) {
    const double all = kHyperplanes;
    const double between = all - (2 * picked_) - 2;
    const double scale = std::lgamma(all + 1) - (2 * std::lgamma(picked_ + 1)) - std::lgamma(between + 1);
    weights_ = Eigen::MatrixXd::NullaryExpr(kPoints, kPoints, [&](Eigen::Index i, Eigen::Index j) {
      const double u = Tail(At(i));
      const double v = Tail(At(j));
      return kStep * kStep * Density(At(i)) * Density(At(j)) *
             Exp(scale + (picked_ * std::log(u * v)) + (between * std::log1p(-u - v)));
    });
  }

  double total() const { return weights_.sum(); }

  // The chance that an item at `cosine` has more than `bar` disagreements.
  double Exceeds(double cosine, size_t bar) const {
    const double slope = cosine / std::sqrt(1 - (cosine * cosine));
    const auto disagrees = [&](double x) { return Density(x) * Tail(slope * x); };
    Eigen::MatrixXd side(picked_ + 1, kPoints);  // [disagreements, the next hyperplane's distance]
    double beyond = 0;
    for (Eigen::Index i = 2 * kPoints; i >= 0; --i) {
      beyond += kStep / 6 * (disagrees(At(i)) + (4 * disagrees(At(i) + (kStep / 2))) + disagrees(At(i + 1)));
      if (i >= kPoints) continue;
      const double each = std::max(1e-30, beyond / Tail(At(i)));
      double log_chance = picked_ * std::log1p(-each);
      for (int count = 0; count <= picked_; ++count) {
        side(count, i) = Exp(log_chance);
        log_chance += std::log(each / (1 - each) * (picked_ - count) / (count + 1));
      }
    }
    const Eigen::MatrixXd both = side * weights_ * side.transpose();
    double chance = 0;
    for (int own = 0; own <= picked_; ++own)
      chance += both.row(own).tail(std::clamp(picked_ + own - static_cast<int>(bar), 0, picked_ + 1)).sum();
    return chance;
  }

 private:
  static constexpr Eigen::Index kPoints = 128;
  static constexpr double kStep = 0.025;
  static double At(Eigen::Index i) { return 1 + (kStep * static_cast<double>(i)); }
  static double Exp(double x) { return x < -200 ? 0 : std::exp(x); }  // denormal numbers are slow

  int picked_;
  Eigen::MatrixXd weights_;
};

TEST(Bars, EachKeepsItsShareOfTheGuaranteeAndNoneRises) {
  const Bars& bars = Bars::For(kGuaranteedMissChance);
  std::array<double, kLevels> any_look{};
  for (size_t look = 0; look < kLooks; ++look) {
    const Formula formula(look);
    ASSERT_NEAR(formula.total(), 1, 1e-9);
    EXPECT_EQ(bars.at(look, 0), kLookSteps[look] * kStepPlanes) << "a negative cosine can disagree on all";
    for (size_t level = 1; level < kLevels; ++level) {
      EXPECT_LE(bars.at(look, level), bars.at(look, level - 1));
      const double chance = formula.Exceeds(CosineAt(level), bars.at(look, level));
      EXPECT_LE(chance, kGuaranteedMissChance / kLooks) << "look " << look << ", level " << level;
      any_look[level] += chance;
    }
  }
  const double answer_under_floor = 20 * std::ranges::max(any_look);
  EXPECT_LT(answer_under_floor, 1e-6);
  EXPECT_GT(answer_under_floor, 1e-7) << "bars this lenient waste time, or the formula here is wrong";
}

// Real hyperplanes, and items at an exact cosine with the query.
class Trials {
 public:
  static constexpr double kLookChance = 0.05;

  // What a bug would do to a trial.
  struct Bug {
    std::function<void(Picks&)> in_picks = [](Picks&) {};
    size_t lower_bar = 0;
    // Items are chosen for doing badly under the seed that is then used, as happens in time if builds share
    // one.
    bool shared_seed = false;
  };

  Trials(size_t dim, size_t level, const Bug& bug) : level_(level), rates_(kSeeds, kLooks) {
    const Bars& bars = Bars::For(kLookChance * kLooks);
    const Matrix query = Gaussians(1, dim, 1).normalized();
    const Matrix items = Around(query, static_cast<float>(CosineAt(level)));
    std::vector<Bits> columns(kHyperplanes);
    for (Eigen::Index seed = 0; seed < kSeeds; ++seed) {
      const Hyperplanes planes = Hyperplanes::Make(dim, 100 + seed, {}).value();
      Picks picks;
      planes.Pick(ViewOf(Flat(query), dim), {&picks, 1});
      bug.in_picks(picks);
      planes.Sign(items, columns);
      Eigen::ArrayXi counts = Eigen::ArrayXi::Zero(kItems);
      for (size_t look = 0, pick = 0; look < kLooks; ++look) {
        for (; pick < kLookSteps[look] * kStepPlanes; ++pick) {
          const bool positive = pick % kStepPlanes < kStepPlanes / 2;
          for (size_t item = 0; item < kItems; ++item)
            counts[item] +=
                static_cast<bool>((columns[picks.planes[pick]].words[0] >> item) & 1U) != positive;
        }
        if (bug.shared_seed && look == 0) counts = counts.maxCoeff();
        rates_(seed, look) =
            (counts > static_cast<int>(bars.at(look, level) - bug.lower_bar)).cast<double>().mean();
      }
    }
  }

  // The most that any look's rate of misses is off the formula's, in standard errors. Items under one seed
  // are not independent, so the error comes from the spread between seeds.
  double Deviation() const {
    double most = 0;
    for (size_t look = 0; look < kLooks; ++look) {
      const size_t bar = Bars::For(kLookChance * kLooks).at(look, level_);
      const double expected = Formula(look).Exceeds(CosineAt(level_), bar);
      EXPECT_LE(expected, kLookChance);
      const Eigen::ArrayXd rates = rates_.col(static_cast<Eigen::Index>(look));
      const double variance = std::max((rates - rates.mean()).square().mean(), expected / kItems);
      most = std::max(most, std::abs(rates.mean() - expected) / std::sqrt(variance / kSeeds));
    }
    return most;
  }

 private:
  static constexpr Eigen::Index kSeeds = 300;
  static constexpr size_t kItems = 64;

  static Matrix Around(const Matrix& query, float cosine) {
    Matrix items = Gaussians(kItems, query.cols(), 2);
    for (auto item : items.rowwise()) {
      item = (item - (item.dot(query.row(0)) * query)).normalized();
      item = (cosine * query) + (std::sqrt(1 - (cosine * cosine)) * item);
    }
    return items;
  }

  size_t level_;
  Eigen::MatrixXd rates_;  // [seed, look]
};

constexpr double kChanceDeviation = 4.5;

TEST(Bars, RealHyperplanesMissAsOftenAsTheFormulaSays) {
  for (const auto& [dim, cosine] : {std::pair(3, 0.3), {16, 0.05}, {16, 0.5}, {16, 0.85}, {65, 0.7}})
    EXPECT_LT(Trials(dim, cosine * kLevels, {}).Deviation(), kChanceDeviation) << dim << " " << cosine;
}

TEST(Bars, ThatTestCatchesPlantedBugs) {
  const auto deviation = [](const Trials::Bug& bug) { return Trials(16, kLevels / 2, bug).Deviation(); };
  EXPECT_GT(deviation({.lower_bar = 1}), kChanceDeviation);
  EXPECT_GT(deviation({.shared_seed = true}), kChanceDeviation);
  const auto repeat_a_quarter = [](Picks& picks) {
    for (size_t i = 0; i < picks.planes.size(); i += 4) picks.planes[i + 1] = picks.planes[i];
  };
  EXPECT_GT(deviation({.in_picks = repeat_a_quarter}), kChanceDeviation);
  const auto nearest_first = [](Picks& picks) {
    std::ranges::rotate(picks.planes, picks.planes.end() - kStepPlanes);
  };
  EXPECT_GT(deviation({.in_picks = nearest_first}), kChanceDeviation);
}

}  // namespace
}  // namespace genpin
