// The bars against a second working of their formula, and against chances that are measured without any
// formula.
#include "search/codes/bars.h"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>
#include <numbers>

#include "search/codes/prepared_queries.h"
#include "search/codes/test_trials.h"

namespace genpin {
namespace {

// An ordinary query, one that lies nearly along an axis, a flat one, and one with few negative coordinates.
std::vector<RotatedQuery> SomeQueries(size_t rotated_dim) {
  std::mt19937_64 random(rotated_dim);
  const Eigen::VectorXd ordinary = NormalVector(rotated_dim, random);
  Eigen::VectorXd spiked = ordinary;
  spiked[7] = 0.6 * ordinary.norm();
  return {RotatedQuery(ordinary), RotatedQuery(spiked), RotatedQuery(ordinary.array().tanh()),
          RotatedQuery(ordinary.array() + 0.7)};
}

// The least shortfall whose chance the bound of docs/search-proof.md puts within `chance`. This shares no
// step with bars.cc: the factor is found by a search, and each mean by a sum over a grid.
double Unlikely(double dim, const Look& look, std::span<const double> picked, const Cosines& cosines,
                const Tilt& tilt, double chance) {
  const auto picks = static_cast<double>(picked.size());
  const double variance = tilt.deviation * tilt.deviation;
  const double unpicked = 1 - (std::inner_product(picked.begin(), picked.end(), picked.begin(), 0.) / dim);
  double most = -HUGE_VAL;
  for (int step = 0; step < 10'000; ++step)
    most = std::max(most,
                    ((dim - picks - 3) / 2 * std::log1p(-step / 1e4)) + (dim * step / 1e4 / (2 * variance)));
  double log_bound = most + (dim * tilt.mean * tilt.mean / (2 * variance)) - (std::log(unpicked) / 2);
  for (int i = 0; i < picks / 2; ++i) log_bound += std::log((((dim - 1) / 2) - 1 - i) * 2 * variance / dim);
  double blur = 0;
  for (int pick = 0; pick < picks; ++pick) {
    constexpr double kStep = 0.002;
    const double z = picked[pick];
    Eigen::Array<double, 13, 1> masses = Eigen::Array<double, 13, 1>::Zero();  // by shortfall
    for (int step = -5000; step < 5000; ++step) {
      const double deviations = (step + 0.5) * kStep;
      const auto item = [&](double cosine) {
        return (cosine * z) +
               (std::sqrt(1 - (cosine * cosine)) * ((tilt.mean * z) + (tilt.deviation * deviations)));
      };
      const int shortfall =
          ShortfallAt(look, pick | 1, z > 0 ? CodeOf(std::min(item(cosines.least), item(cosines.most))) : 0);
      masses[shortfall] += kStep * std::exp((tilt.lean * shortfall) - (deviations * deviations / 2));
    }
    log_bound += std::log(masses.sum() / std::sqrt(2 * std::numbers::pi));
    masses /= masses.sum();
    blur += (masses.head<12>() * masses.tail<12>()).sum();
  }
  const double peak = std::exp(-blur) * std::cyl_bessel_i(0, blur);
  EXPECT_LE(peak, 0.469 / std::sqrt(blur));
  log_bound += std::log(std::min(1., 0.469 / std::sqrt(blur) / (1 - std::exp(-tilt.lean))));
  return (log_bound - std::log(chance)) / tilt.lean;
}

TEST(Bars, AreThoseOfTheFormulaButForRoundingUp) {
  int compared = 0;
  for (const auto& [dim, look, first] : {std::tuple(128, 0, 110),
                                         {128, 2, 100},
                                         {128, 5, 85},
                                         {128, 7, 70},
                                         {128, 10, 50},
                                         {384, 11, 50},
                                         {2048, 12, 50}}) {
    std::array<Tilt, kBarLevels> tilts;
    const auto cosine = [&](int i) { return CosineAt(std::min(first + i, kLevels - 1)); };
    for (int i = 0; i < kBarLevels; ++i)
      tilts[i] = Tune(dim, kLooks[look], Bars::CosinesOf(first, i), kGuaranteedMissChance).tilt;
    const Bars bars(dim, kLooks[look], first, tilts);
    for (const RotatedQuery& query : SomeQueries(dim)) {
      // On the steps of bars.cc, so that it has nothing to round down.
      std::vector<double> picked = query.Picked(kLooks[look]);
      for (double& z : picked) z = std::floor(std::min(z, 3.99) * 128) / 128;
      const CounterStarts starts = bars.For(picked, kGuaranteedMissChance);
      const double highest =
          Unlikely(dim, kLooks[look], picked, {cosine(31), 1}, tilts[31], kGuaranteedMissChance);
      for (const int i : {0, 9, 16, 30, 31}) {
        const double unlikely = std::max(highest, Unlikely(dim, kLooks[look], picked, {cosine(i), cosine(31)},
                                                           tilts[i], kGuaranteedMissChance));
        const double rounding = kLooks[look].Lines() * kLooks[look].MeanShortfall() / 32'000.;
        const int bar = std::min(BarOf(kLooks[look], starts[i]), (1 << kLooks[look].Digits()) - 1);
        EXPECT_LE(bar, unlikely + rounding + 0.1) << dim << " " << look << " " << i;
        if (starts[i] == 0) continue;
        EXPECT_GE(bar + 1, unlikely - 0.05) << dim << " " << look << " " << i;
        ++compared;
      }
    }
  }
  EXPECT_GT(compared, 70);
}

TEST(Bars, ThoseOfAPlanAreForTheLevelsThatItNames) {
  const LookPlan plan(128, kGuaranteedMissChance, 0.1F, {8});
  double excess = 0;
  int compared = 0;
  std::mt19937_64 random(1);
  for (size_t look = 2; look <= 6; ++look) {
    std::array<Tilt, kBarLevels> tilts;
    const int first = plan.first_level(look);
    for (int i = 0; i < kBarLevels; ++i)
      tilts[i] = Tune(128, kLooks[look], Bars::CosinesOf(first, i), kGuaranteedMissChance).tilt;
    const Bars own(128, kLooks[look], first, tilts);
    for (int query = 0; query < 50; ++query, ++compared) {
      const std::vector<double> picked = RotatedQuery(NormalVector(128, random)).Picked(kLooks[look]);
      excess += plan.bars(look)->For(picked, kGuaranteedMissChance)[10] -
                own.For(picked, kGuaranteedMissChance)[10];
    }
  }
  // One level is worth about half a step of the bar.
  EXPECT_NEAR(excess / compared, 0, 0.15);
}

TEST(Bars, RoundingACoordinateNeverTightensOne) {
  const LookPlan plan(128, kGuaranteedMissChance, 0.1F, {8});
  for (size_t look = 0; look < kLooks.size(); ++look) {
    if (!plan.bars(look)) continue;
    std::vector<double> on_step = SomeQueries(128)[0].Picked(kLooks[look]);
    for (double& z : on_step) z = std::floor(z * 128) / 128;
    std::vector<double> above = on_step;
    for (double& z : above) z += 0.99 / 128;
    const CounterStarts looser = plan.bars(look)->For(above, kGuaranteedMissChance);
    const CounterStarts tighter = plan.bars(look)->For(on_step, kGuaranteedMissChance);
    for (int i = 0; i < kBarLevels; ++i) EXPECT_LE(looser[i], tighter[i]);
  }
}

// The chance that an item at `cosine` exceeds `bar`, within a factor of about 3, by multilevel splitting:
// keep the draws that come nearest to failing, let them wander among their like, and repeat.
double RareChance(const RotatedQuery& query, const Look& look, double cosine, int bar) {
  constexpr size_t kDraws = 200;
  constexpr size_t kKept = kDraws / 5;
  constexpr int kMoves = 6;
  constexpr double kNegligible = 1e-14;
  std::mt19937_64 random(bar);
  // How far all picked coordinates would have to fall back for the item to fail.
  const auto distance = [&](const Eigen::VectorXd& noise) {
    const Eigen::VectorXd item = query.Item(cosine, noise);
    std::vector<std::pair<double, int>> edges;
    for (int pick = 0; pick < 2 * look.ranks[0]; ++pick) {
      for (int code = 1; code <= 3; ++code) {
        const int loss = std::abs(ShortfallAt(look, pick, code) - ShortfallAt(look, pick, code - 1));
        if (loss > 0)
          edges.emplace_back((pick % 2 == 0 ? -1 : 1) * (item[query.Axis(pick)] - ((code - 2) * kOuterEdge)),
                             loss);
      }
    }
    std::ranges::sort(edges);
    int shortfall = 0;
    return std::ranges::find_if(edges, [&](const auto& edge) { return (shortfall += edge.second) > bar; })
        ->first;
  };
  using Draw = std::pair<double, Eigen::VectorXd>;
  std::vector<Draw> draws(kDraws);
  for (auto& [its, noise] : draws) its = distance(noise = NormalVector(query.dim(), random));
  double chance = 1;
  double stride = 0.6;
  while (chance > kNegligible) {
    std::ranges::sort(draws, {}, &Draw::first);
    const double limit = draws[kKept].first;
    if (limit <= 0)
      return chance *
             static_cast<double>(std::ranges::count_if(draws, [](const Draw& d) { return d.first <= 0; })) /
             kDraws;
    for (size_t i = kKept; i < kDraws; ++i) {
      draws[i] = draws[i - kKept];
      for (int move = 0; move < kMoves; ++move) {
        const Eigen::VectorXd moved = (std::sqrt(1 - (stride * stride)) * draws[i].second) +
                                      (stride * NormalVector(query.dim(), random));
        if (const double its = distance(moved); its < limit) draws[i] = {its, moved};
      }
    }
    chance *= static_cast<double>(kKept) / kDraws;
    stride *= 0.93;
  }
  return chance;
}

TEST(Bars, EachKeepsTheGuaranteedChanceAndWastesLittleOfIt) {
  for (const size_t dim : {128, 384}) {
    const LookPlan plan(dim, kGuaranteedMissChance, CosineSpread({}, dim), {8});
    const std::vector<RotatedQuery> queries = SomeQueries(dim);
    double greatest = 0;
    for (size_t look = 0; look < kLooks.size(); ++look) {
      if (!plan.bars(look)) continue;
      const int level = plan.From(look, 0);
      for (const RotatedQuery& query : {queries[0], queries[1 + (look % 3)]}) {
        const int bar = query.Bar(plan, look, level);
        if (bar == INT_MAX) continue;
        const double chance = RareChance(query, kLooks[look], CosineAt(level), bar);
        EXPECT_LE(chance, kGuaranteedMissChance) << dim << " " << look;
        EXPECT_LE(query.Shortfall(kLooks[look], query.Item(1, Eigen::VectorXd::Unit(dim, 0))), bar);
        greatest = std::max(greatest, chance);
      }
    }
    EXPECT_GT(greatest, kGuaranteedMissChance / 100) << "bars this lenient waste time, or this test is wrong";
  }
}

TEST(Bars, ThatTestCatchesABarThatIsTooLow) {
  const LookPlan plan(128, kGuaranteedMissChance, 0.1F, {8});
  const RotatedQuery query = SomeQueries(128)[0];
  const int level = plan.From(3, 0);
  EXPECT_GT(RareChance(query, kLooks[3], CosineAt(level), query.Bar(plan, 3, level) - 2),
            kGuaranteedMissChance);
}

// Real rotations, codes and picks, and items at an exact cosine with the query, where misses are common.
class Trials {
 public:
  // What a bug would do to a trial.
  struct Bug {
    std::function<void(CodedQuery&)> in_query = [](CodedQuery&) {};
    // Items are chosen for doing badly under the seed that is then used, as happens in time if builds share
    // one.
    bool shared_seed = false;
  };

  Trials(size_t dim, const Bug& bug)
      : dim_(dim), plan_(dim, kMissChance, 0.1F, {8}), rates_(kSeeds, kLooks.size()) {
    const Matrix query = Gaussians(1, dim, 1).normalized();
    for (Eigen::Index seed = 0; seed < kSeeds; ++seed) {
      const Rotation rotation = Rotation::Make(dim, 100 + seed, {}).value();
      CodedQuery coded =
          *PreparedQueries(ViewOf(Flat(query), dim), rotation, plan_, [](size_t) { return 1; })[0].coded;
      bug.in_query(coded);
      for (size_t look = 0; look < kLooks.size(); ++look) {
        if (!plan_.bars(look)) continue;
        const int level = plan_.From(look, 0);
        std::vector<Codes> codes(rotation.axes());
        EncodeTile(rotation, Around(query.cast<double>(), CosineAt(level)), codes);
        Eigen::ArrayXi counts = Eigen::ArrayXi::Zero(kItems);
        for (int pick = 0; pick < 2 * kLooks[look].ranks[0]; ++pick) {
          const auto& [high, low] = codes[coded.picks[pick] / kAxisWords];
          for (size_t item = 0; item < kItems; ++item) {
            const uint64_t code = (2 * (high.words[0] >> item & 1U)) + (low.words[0] >> item & 1U);
            counts[item] += ShortfallAt(kLooks[look], pick, static_cast<int>(code));
          }
        }
        if (bug.shared_seed) counts = counts.maxCoeff();
        const int bar = BarOf(kLooks[look], coded.starts[look][level - plan_.first_level(look)]);
        rates_(seed, look) = (counts > bar).cast<double>().mean();
      }
    }
  }

  // The most that any look's rate of misses is off the simulation's, in standard errors. Items under one seed
  // are not independent, so the error comes from the spread between seeds.
  double Deviation() const {
    double most = 0;
    for (size_t look = 0; look < kLooks.size(); ++look) {
      if (!plan_.bars(look)) continue;
      const int level = plan_.From(look, 0);
      const double expected = SimulatedMissRate(dim_, plan_, look, level, CosineAt(level));
      EXPECT_LE(expected, kMissChance);
      EXPECT_GT(expected, kMissChance / 100);
      const Eigen::ArrayXd rates = rates_.col(static_cast<Eigen::Index>(look));
      const double variance = (rates - rates.mean()).square().mean() + (2 * expected / kItems);
      most = std::max(most, std::abs(rates.mean() - expected) / std::sqrt(variance / kSeeds));
    }
    return most;
  }

 private:
  static constexpr double kMissChance = 0.5;
  static constexpr Eigen::Index kSeeds = 300;
  static constexpr size_t kItems = 64;

  static RowMajor<double> Around(const RowMajor<double>& query, double cosine) {
    RowMajor<double> items = Gaussians(kItems, query.cols(), 2).cast<double>();
    for (auto item : items.rowwise()) {
      item = (item - (item.dot(query.row(0)) * query)).normalized();
      item = (cosine * query) + (std::sqrt(1 - (cosine * cosine)) * item);
    }
    return items;
  }

  size_t dim_;
  LookPlan plan_;
  Eigen::MatrixXd rates_;  // [seed, look]
};

constexpr double kChanceDeviation = 4.5;

TEST(Bars, RealRotationsMissAsOftenAsRandomVectorsDo) {
  for (const size_t dim : {3, 16, 65, 130}) EXPECT_LT(Trials(dim, {}).Deviation(), kChanceDeviation) << dim;
}

TEST(Bars, ThatTestCatchesPlantedBugs) {
  const auto deviation = [](const Trials::Bug& bug) { return Trials(16, bug).Deviation(); };
  const auto one_too_low = [](CodedQuery& query) {
    for (uint8_t& start : query.starts[3]) ++start;
  };
  EXPECT_GT(deviation({.in_query = one_too_low}), kChanceDeviation);
  EXPECT_GT(deviation({.shared_seed = true}), kChanceDeviation);
  const auto repeat_a_quarter = [](CodedQuery& query) {
    for (size_t i = 0; i < 24; i += 4) query.picks[i + 2] = query.picks[i];
  };
  EXPECT_GT(deviation({.in_query = repeat_a_quarter}), kChanceDeviation);
  const auto nearest_first = [](CodedQuery& query) {
    std::swap_ranges(&query.picks[0], &query.picks[4], &query.picks[20]);
  };
  EXPECT_GT(deviation({.in_query = nearest_first}), kChanceDeviation);
}

}  // namespace
}  // namespace genpin
