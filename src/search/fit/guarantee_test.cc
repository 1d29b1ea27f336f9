// The theorem, through whole searches. The chance of a miss is widened until misses are common, on catalogs
// that leave the bars no slack, and their rate must stay within the formula.
#include <cmath>

#include "absl/strings/str_format.h"
#include "search/codes/test_targets.h"
#include "search/codes/test_trials.h"
#include "search/fit/test_index.h"
#include "search/format/description.h"
#include "search/format/runs.h"

namespace genpin {
namespace {

// The bound is some times too cautious, most of all at wide chances. So rates are held against what its bars
// lose in a simulation of items that lie exactly at their levels, which is stricter.
constexpr double kMissChance = 0.5;
constexpr size_t kHurtfulDim = 64;

double LookChance() {
  static const double chance = [] {
    const LookPlan plan(kHurtfulDim, kMissChance, CosineSpread({}, kHurtfulDim), {RowCost(kHurtfulDim)});
    double most = 0;
    for (int level = 90; level < kLevels; level += 6)
      most = std::max(most, SimulatedMissRate(kHurtfulDim, plan, plan.For(level, 0), level, CosineAt(level)));
    std::cout << "a look loses up to " << most << "\n";
    return most;
  }();
  return chance;
}

constexpr int kFewestUnderFloor = 11;  // misses, of 200

// What share of something was lost in each of some independent trials.
class Rate {
 public:
  void Add(double share) { shares_.push_back(share); }
  double mean() const { return Shares().mean(); }

  // The least rate that the trials allow: the mean less four standard errors.
  double least() const {
    return mean() - (4 * std::sqrt((Shares() - mean()).square().sum()) / Shares().size());
  }

 private:
  Eigen::Map<const Eigen::ArrayXd> Shares() const { return {shares_.data(), std::ssize(shares_)}; }
  std::vector<double> shares_;
};

struct Planting {
  int items = 0;
  float cosine = 0;
  float difference = 0;  // between the items: 0 for copies, and 1 for independent ones
  bool spread = false;   // over both lists, or else all in one
};

// Each query is an axis, so that their picks are independent. It has a crowd of items that tie, which holds
// its threshold, and planted ones just above. All lie at length 1 from the centre of one of two lists, so
// each has nearly the least cosine that its tile's bar allows for.
class Hurtful {
 public:
  static constexpr Eigen::Index kQueries = 16;

  explicit Hurtful(const Planting& planting)
      : planting_(planting), items_(Gaussians(kQueries * kCrowd, kDim, 1)) {
    for (Eigen::Index row = 0; row < items_.rows(); ++row) {
      const Eigen::Index query = row / kCrowd;
      const bool planted = row % kCrowd < planting.items;
      auto item = items_.row(row);
      if (planted)
        item = (planting.difference * item) + ((1 - planting.difference) * Gaussians(1, kDim, 2 + query));
      const float cosine = planting.cosine - (planted ? 0 : 1e-4F);
      item[query] = item[kDim - 1] = 0;
      item *= std::sqrt(1 - (cosine * cosine)) / item.norm();
      item[query] = cosine;
      item[kDim - 1] = (planted && !planting.spread ? query : row) % 2 == 0 ? 1 : -1;
    }
  }

  // Each query's share of planted items that is lost.
  std::vector<double> Lost(uint64_t seed, double miss_chance, bool singly = true) const {
    TestIndex index(items_, {.shards = 2, .seed = seed, .miss_chance = miss_chance});
    const Matrix users = Matrix::Identity(kQueries, kDim);
    std::vector<double> lost;
    const std::vector<Query> queries = QueriesOf(users);
    for (const TestIndex::Result& result : singly ? index.SearchSingly(queries) : index.Search(queries)) {
      const auto found = std::ranges::count_if(result.ids, [&](int64_t id) {
        const int64_t place = TestIndex::RowOfId(id) - (std::ssize(lost) * kCrowd);
        return place >= 0 && place < planting_.items;
      });
      lost.push_back(static_cast<double>(planting_.items - found) / planting_.items);
    }
    return lost;
  }

 private:
  static constexpr Eigen::Index kDim = kHurtfulDim;
  static constexpr Eigen::Index kCrowd = (2 * kListItems / kQueries) + 1;

  Planting planting_;
  Matrix items_;
};

struct Rates {
  Rate items;
  Rate answers;  // under the floor
};

Rates Measure(const Planting& planting, double miss_chance, uint64_t seeds) {
  const Hurtful catalog(planting);
  Rates rates;
  for (uint64_t seed = 0; seed < seeds; ++seed) {
    for (const double lost : catalog.Lost((1000 * planting.items) + seed, miss_chance)) {
      rates.items.Add(lost);
      rates.answers.Add(std::lround(lost * planting.items) >= kFewestUnderFloor ? 1 : 0);
    }
  }
  std::cout << absl::StrFormat("%3d at %.3f, difference %.2f, %s: lost %.4f of items, %.4f of answers\n",
                               planting.items, planting.cosine, planting.difference,
                               planting.spread ? "spread" : "in one list", rates.items.mean(),
                               rates.answers.mean());
  return rates;
}

// Eleven copies are the worst case of Markov's inequality: an answer fails whenever an item does.
constexpr std::array kPlantings{
    Planting{11, 0.6, 0},  Planting{12, 0.7, 0, true},  Planting{13, 0.8, 0.02}, Planting{40, 0.6, 0.3, true},
    Planting{100, 0.6, 1}, Planting{199, 0.8, 1, true}, Planting{200, 0.7, 0},   Planting{50, 0.9, 1, true},
    Planting{30, 0.99, 1}, Planting{20, 1, 0, true}};

TEST(Guarantee, CatalogsBuiltToHurtLoseNoMoreThanTheFormulaAllows) {
  ASSERT_LT(LookChance(), kMissChance);
  Rate all;
  for (const Planting& planting : kPlantings) {
    const Rates rates = Measure(planting, kMissChance, planting.difference < 0.5 ? 10 : 2);
    EXPECT_LE(rates.items.least(), LookChance());
    EXPECT_LE(rates.answers.least(), LookChance() * planting.items / kFewestUnderFloor);
    all.Add(rates.items.mean());
  }
  EXPECT_GT(all.mean(), LookChance() / 10) << "these catalogs no longer come near the bars";
}

TEST(Guarantee, ThatTestCatchesBarsForTheWrongChance) {
  EXPECT_GT(Measure({100, 0.6, 1}, 3 * kMissChance, 2).items.least(), LookChance());
}

TEST(Guarantee, CatalogsBuiltToHurtLoseNothingAtTheRealChance) {
  for (const Planting& planting : kPlantings) {
    EXPECT_EQ(Measure(planting, kGuaranteedMissChance, 1).items.mean(), 0);
    EXPECT_EQ(std::ranges::max(Hurtful(planting).Lost(1, kGuaranteedMissChance, /*singly=*/false)), 0);
  }
}

// Copies of an unlucky item fail for one query every time, which is why builds must not share a seed.
TEST(Guarantee, AMissRecursUnderItsOwnSeedAndNotUnderOthers) {
  const Hurtful catalog({11, 0.6, 0});
  uint64_t seed = 0;
  std::vector<double> lost;
  while (std::ranges::count(lost = catalog.Lost(seed, kMissChance), 1) == 0) ASSERT_LT(++seed, 20);
  EXPECT_EQ(catalog.Lost(seed, kMissChance), lost);
  const size_t query = std::ranges::find(lost, 1) - lost.begin();
  double again = 0;
  for (uint64_t other = 1; other <= 6; ++other) again += catalog.Lost(seed + other, kMissChance)[query];
  EXPECT_LT(again, 4);
}

TEST(Guarantee, ShardsAreRotatedByTheirIndexsSeedAndTheSampleIsNot) {
  const Matrix items = Gaussians(100, 8, 1);
  const MatrixView query = ViewOf(RowOf(items, 0), 8);
  std::vector<std::vector<Pick>> sample_picks;
  for (const uint64_t seed : {5, 6}) {
    const TestIndex index(items, {.seed = seed});
    EXPECT_TRUE(dynamic_cast<const Shard&>(*index.search.shards[1])
                    .codebook()
                    .rotation()
                    .Rotate(query)
                    .coordinates.isApprox(Rotation::Make(8, seed, {}).value().Rotate(query).coordinates));
    const SampleQueries prepared = index.search.searcher->sample().Prepare(query);
    sample_picks.emplace_back(prepared[0].coded->picks.begin(), prepared[0].coded->picks.begin() + 12);
  }
  EXPECT_EQ(sample_picks[0], sample_picks[1]);
}

TEST(Guarantee, EachBuildDrawsItsOwnSeedAndFormat2TakesItsDigest) {
  EXPECT_NE(BuildOptions().seed, BuildOptions().seed);
  const BuildOptions options;
  EXPECT_NE(options.sample_seed, options.seed);
  pb::IndexDescription index;
  index.set_format(2);
  index.mutable_routing()->set_sha256("fedcba9876543210" + std::string(48, '5'));
  EXPECT_EQ(SeedOf(index), 0xfedcba9876543210);
}

// Topics, a trait that cuts across them, unequal lengths and a falling spectrum, searched through a fitted
// map.
TEST(Guarantee, OrdinaryDataLosesNoMoreThanTheFormulaAllows) {
  constexpr Eigen::Index kDim = 48;
  const Matrix topics = Gaussians(40, kDim, 1);
  const Matrix traits = Gaussians(301, kDim, 2);
  const Eigen::RowVectorXf spectrum = Eigen::ArrayXf::LinSpaced(kDim, 1, kDim).pow(-0.5F);
  Matrix items = Gaussians(20'000, kDim, 3);
  for (Eigen::Index i = 0; i < items.rows(); ++i) {
    items.row(i) =
        std::exp(0.1F * items(i, 0)) *
        (items.row(i) + topics.row(i % topics.rows()) + traits.row(i % traits.rows())).cwiseProduct(spectrum);
  }
  const Matrix users = traits.topRows(topics.rows()) + (0.3F * topics);
  const std::vector<Query> queries = QueriesOf(users);
  Rate rate;
  for (uint64_t seed = 0; seed < 3; ++seed) {
    TestIndex index(items, {.seed = seed, .miss_chance = kMissChance, .users = users});
    const auto results = index.SearchSingly(queries);
    for (size_t i = 0; i < queries.size(); ++i)
      rate.Add(static_cast<double>(index.Missed(queries[i], results[i])) / 200);
  }
  EXPECT_GT(rate.mean(), 0);
  EXPECT_LE(rate.mean(), LookChance());
}

// With no look, only the hard bounds can lose an item. One large coordinate sets the scale of the best items,
// or of the query, and all that makes their score is rounded away. A crowd that rounds well lies just below
// them.
TEST(Guarantee, TheBoundAt8BitsHoldsWhenAllRoundingErrorsLineUp) {
  for (const Eigen::Index dim : {16, 128, 500}) {
    Eigen::RowVectorXf lopsided = Eigen::RowVectorXf::Constant(dim, 0.49);
    Eigen::RowVectorXf even = Eigen::RowVectorXf::Ones(dim);
    lopsided[0] = 127;
    even[0] = 0;
    for (const auto& [user, best] : {std::pair(even, lopsided), {lopsided, even}}) {
      Matrix items = Matrix::Zero(5000, dim);
      items.topRows(1000).rowwise() = user * (0.98F * user.dot(best) / user.squaredNorm());
      items.middleRows(1000, 200).rowwise() = best;
      items.middleRows(2000, 1200) = -items.topRows(1200);
      TestIndex index(items, {.shards = 3});
      const Query query{Flat(user)};
      OnEveryTarget([&] {
        const auto results = index.Search({&query, 1}, nullptr, SearchBatch::Mode::kExact);
        EXPECT_EQ(index.Missed(query, results[0]), 0) << dim << " " << user[0];
      });
    }
  }
}

// The bounds work in float32, and may not rule out an item however large their rounding is.
void ExpectBestByScore(float common_length) {
  constexpr Eigen::Index kDim = 64;
  const Matrix common = Gaussians(1, kDim, 1).normalized();
  Matrix users = Gaussians(8, kDim, 2);
  users -= users * common.transpose() * common;
  TestIndex index(Gaussians(9000, kDim, 3).rowwise() + (common_length * common.row(0)), {});
  for (size_t user = 0; const TestIndex::Result& result : index.Search(QueriesOf(users))) {
    std::array<float, kDim> unit;
    Normalise(RowOf(users, user++), unit.data());
    const auto score = [&](int64_t id) {
      return Score(unit.data(), RowOf(index.items(), TestIndex::RowOfId(id)).data(), kDim);
    };
    const float last = score(result.ids.back());
    const auto better = [&](int64_t id) { return score(id) > last; };
    EXPECT_EQ(std::ranges::count_if(index.ids(), better), std::ranges::count_if(result.ids, better));
  }
}

TEST(Guarantee, AnAnswerIsTheBestEvenWhereFloat32SumsAreMostlyRounding) {
  for (const float common_length : {1e7F, 4e7F, 2e8F}) ExpectBestByScore(common_length);
}

}  // namespace
}  // namespace genpin
