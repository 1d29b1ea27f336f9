// The sieve against its formula, and against the rate at which it loses items under real rotations.
#include "search/codes/sieve.h"

#include <boost/math/special_functions/beta.hpp>
#include <cmath>
#include <random>

#include "search/codes/test_targets.h"
#include "search/codes/test_trials.h"
#include "search/codes/visits.h"

namespace genpin {
namespace {

// A tile of items at one cosine with a query, the last of them `shrink` times as long as the first.
class Trial {
 public:
  Trial(size_t dim, uint64_t seed, double cosine, double shrink)
      : rotation_(Rotation::Make(dim, seed, {}).value()),
        query_(Gaussians(1, dim, 1).normalized()),
        items_(Gaussians(kTileItems, dim, 2).cast<double>()),
        lengths_(Eigen::ArrayXd::LinSpaced(kTileItems, 1, shrink)),
        codes_(rotation_.axes() + kPieceAxes) {
    const RowMajor<double> query = query_.cast<double>();
    for (auto item : items_.rowwise()) {
      item = (item - (item.dot(query.row(0)) * query)).normalized();
      item = (cosine * query) + (std::sqrt(1 - (cosine * cosine)) * item);
    }
    for (size_t item = 0;
         const CodeSums& sums : EncodeTile(rotation_, items_, std::span(codes_).first(rotation_.axes()))) {
      fits_[SlotOf(item)] = FitOf(dim, sums, 1 / lengths_[static_cast<Eigen::Index>(item)]);
      ++item;
    }
    for (Codes& beyond : std::span(codes_).last(kPieceAxes)) beyond.high.words.fill(UINT64_MAX);
  }

  // Which items pass, if they need `length` along the query. That is the last of several, which pass nothing.
  std::vector<bool> Passed(float length, double margin) const {
    constexpr size_t kQueries = 19;
    hwy::AlignedVector<int8_t> bytes(ByteWidth(rotation_.axes()));
    const SieveTerms terms = PrepareForSieve(rotation_.dim(), Flat(Rotated(query_)), margin, bytes.data());
    const std::vector<const int8_t*> all_bytes(kQueries, bytes.data());
    const std::vector alongs(kQueries + kPadding, terms.along);
    const std::vector acrosses(kQueries + kPadding, terms.across);
    const std::vector lengths(kQueries + kPadding, 3 * length);
    std::vector starts(kQueries + kPadding, INT32_MIN / 2);
    starts[kQueries - 1] = terms.start;
    std::vector<Pair> pairs;
    for (uint16_t item = 0; item < kTileItems; ++item) {
      pairs.push_back({item, kQueries - 1});
      if (item % 3 == 0) pairs.push_back({item, static_cast<uint16_t>(item % (kQueries - 1))});
    }
    pairs.resize(pairs.size() + kPadding);
    Ahead ahead;
    pairs.resize(Sieve().Keep(
        {std::span(codes_).first(rotation_.axes()), fits_.data(), 3},
        {kQueries, all_bytes.data(), alongs.data(), acrosses.data(), starts.data(), lengths.data()},
        std::span(pairs).first(pairs.size() - kPadding), ahead));
    std::vector<bool> passed(kTileItems);
    for (const Pair pair : pairs) {
      EXPECT_EQ(pair.query, kQueries - 1);
      passed[pair.item] = true;
    }
    return passed;
  }

  // By how much of a cosine each item passes the test of docs/search-proof.md, with nothing rounded.
  Eigen::ArrayXd Leads(double length, double margin) const {
    const double root = std::sqrt(RotatedDim(rotation_.dim()));
    const RowMajor<double> query = Rotated(query_) / root;
    const RowMajor<double> items = Rotated(items_.cast<float>()) / root;
    Eigen::ArrayXd leads(kTileItems);
    for (Eigen::Index i = 0; i < leads.size(); ++i) {
      Eigen::RowVectorXd code(items.cols());
      for (Eigen::Index axis = 0; axis < code.size(); ++axis) {
        const auto bit = [&](const Bits& bits) {
          return static_cast<int>(bits.words[i / 64] >> (i % 64) & 1U);
        };
        code[axis] = (4 * bit(codes_[axis].high)) + (2 * bit(codes_[axis].low)) - 3;
      }
      const double along = code.dot(items.row(i));
      const double across = std::sqrt(code.squaredNorm() - (along * along));
      leads[i] = ((code.dot(query.row(0)) + (across * margin * std::sqrt(1 - (length * length)))) / along) -
                 (length / lengths_[i]);
    }
    return leads;
  }

 private:
  RowMajor<double> Rotated(const Matrix& vectors) const {
    return rotation_.Rotate(ViewOf(Flat(vectors), vectors.cols())).coordinates;
  }

  Rotation rotation_;
  Matrix query_;
  RowMajor<double> items_;
  Eigen::ArrayXd lengths_;
  std::vector<Codes> codes_;
  std::array<Fit, kTileItems + kPadding> fits_;
};

TEST(Sieve, PassesWhatItsFormulaDoesAndLittleMore) {
  for (const size_t dim : {3, 128, 160, 384, 1500}) {
    const Trial trial(dim, 7, 0.3, 0.7);
    const double margin = SieveMargin(RotatedDim(dim), 1e-9);
    size_t passes = 0;
    size_t fails = 0;
    for (const float length : {0.01F, 0.25F, 0.32F, 0.4F, 0.9F}) {
      const Eigen::ArrayXd leads = trial.Leads(length, margin);
      OnEveryTarget([&] {
        for (Eigen::Index item = 0; const bool passed : trial.Passed(length, margin)) {
          EXPECT_TRUE(passed ? leads[item] > -0.05 : leads[item] < 0)
              << dim << " " << item << " " << leads[item];
          ++(passed ? passes : fails);
          ++item;
        }
      });
    }
    EXPECT_GT(std::min(passes, fails), (passes + fails) / 5) << dim;
  }
}

TEST(Sieve, ItsMarginKeepsItsChanceAndWastesLittleOfIt) {
  for (const size_t dim : {size_t{128}, size_t{160}, kMostAxes, kMaxStoredDim}) {
    for (const double chance : {1e-2, 1e-6, 1e-9, 1e-13}) {
      const double margin = SieveMargin(dim, chance);
      const double exact = boost::math::ibetac(0.5, (static_cast<double>(dim) - 2) / 2, margin * margin) / 2;
      EXPECT_LE(exact, chance);
      EXPECT_GT(exact, chance / 2);
    }
  }
}

// The items lie exactly at the threshold. Rounding saves some that the formula loses.
TEST(Sieve, RealRotationsLoseItemsAsOftenAsTheMarginAllows) {
  constexpr double kChance = 0.1;
  constexpr Eigen::Index kSeeds = 60;
  for (const auto& [dim, cosine] : {std::pair(16, 0.5F), {128, 0.3F}, {128, 0.9F}, {200, 0.5F}}) {
    const double margin = SieveMargin(RotatedDim(dim), kChance);
    const double exact =
        boost::math::ibetac(0.5, (static_cast<double>(RotatedDim(dim)) - 2) / 2, margin * margin) / 2;
    Eigen::ArrayXd by_formula(kSeeds);
    double by_kernel = 0;
    for (Eigen::Index seed = 0; seed < kSeeds; ++seed) {
      const Trial trial(dim, 100 + seed, cosine, 1);
      by_formula[seed] = (trial.Leads(cosine, margin) < 0).cast<double>().mean();
      by_kernel +=
          static_cast<double>(std::ranges::count(trial.Passed(cosine, margin), false)) / kTileItems / kSeeds;
    }
    const double error = std::sqrt((by_formula - by_formula.mean()).square().mean() / kSeeds);
    EXPECT_NEAR(by_formula.mean(), exact, 4 * error) << dim;
    EXPECT_LE(by_kernel, by_formula.mean()) << dim;
    EXPECT_GT(by_kernel, 0) << dim;
  }
}

}  // namespace
}  // namespace genpin
