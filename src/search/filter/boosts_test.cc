#include "search/filter/boosts.h"

#include <gmock/gmock.h>

#include <cfloat>
#include <cmath>
#include <random>

#include "search/filter/scan_boosts.h"
#include "search/filter/test_attributes.h"

namespace genpin {
namespace {

enum Attribute : uint8_t { kWhole, kReal, kText };

class Drawn : public testing::Test {
 protected:
  Drawn() {
    std::array<std::vector<std::vector<Value>>, 3> columns;
    for (size_t item = 0; item < kItems; ++item) {
      const double size = std::clamp(Number(), -0x1p62, 0x1p62);
      columns[kWhole].emplace_back(Below(9) == 0 ? 0 : 1, static_cast<Value>(size) + Below(3));
      columns[kReal].emplace_back(Below(9) == 0 ? 0 : 1, FloatValue(Below(50) == 0 ? HUGE_VAL : Number()));
      columns[kText].push_back({Below(3)});
    }
    AddColumn(attributes_, "whole", pb::Attribute::INT64, columns[kWhole]);
    AddColumn(attributes_, "real", pb::Attribute::FLOAT, columns[kReal]);
    AddColumn(attributes_, "text", pb::Attribute::STRING, columns[kText]);
  }

  Value Below(Value end) { return static_cast<Value>(random_() % end); }
  // Mostly of ordinary size, and often the same as another.
  double Number() {
    const int exponent = static_cast<int>(Below(4) == 0 ? Below(200) - 100 : Below(4));
    return std::ldexp(static_cast<double>(Below(20) - 6) / 3, exponent);
  }
  Boost AnyBoost() {
    Boost boost;
    while (boost.weight == 0) boost.weight = static_cast<float>(Number());
    if (Below(3) == 0) boost.when = {{.attribute = kText, .any_of = {Below(3)}}};
    if (Below(4) == 0) return boost;
    boost.attribute = Below(2);
    boost.of_floats = boost.attribute == kReal;
    if (Below(2) == 0) boost.half_life = std::abs(Number());
    if (boost.decays()) boost.origin = Number();
    return boost;
  }

  static constexpr size_t kItems = 300;
  std::mt19937_64 random_{3};
  Attributes attributes_;
};

TEST_F(Drawn, EachItemIsUnderItsBandsBoundAndPassesItsMask) {
  size_t hidden = 0;
  for (int turn = 0; turn < 3000; ++turn) {
    Boosts boosts(1 + Below(3));
    for (Boost& boost : boosts) boost = AnyBoost();
    std::vector<double> levels(Below(4) * boosts.size());
    // Those right at and under an item's amount try the rounding.
    for (size_t i = 0; i < levels.size(); ++i) {
      const double own = BoostOf({&boosts[i % boosts.size()], 1}, attributes_, Below(kItems)).value_or(0);
      levels[i] = std::array{own, std::nextafter(own, -HUGE_VAL), Number()}[Below(3)];
    }
    const std::optional<ScanBoosts> sent =
        ScanBoosts::Decode(ScanBoosts::Encode(boosts, {{1.}}, levels), attributes_.schema);
    if (!sent) FAIL() << turn;
    ASSERT_EQ(sent->boosts, boosts);
    for (size_t item = 0; item < kItems; ++item) {
      const double boost = BoostOf(boosts, attributes_, item).value_or(NAN);
      const BoostBand& band = sent->bands[BandWith(sent->bands, boost)];
      ASSERT_LE(boost, band.bound) << turn;
      ASSERT_TRUE(Admits(band.mask, attributes_, item)) << turn;
      hidden += Admits(sent->bands.back().mask, attributes_, item) ? 0 : 1;
    }
  }
  EXPECT_GT(hidden, 3000 * kItems / 10);
}

TEST_F(Drawn, AnItemThatReachesAScoreHasTheProductNeeded) {
  for (int turn = 0; turn < 300'000; ++turn) {
    const auto product = static_cast<float>(Number());
    const double length = std::abs(Number());
    const double boost = Number();
    ASSERT_GE(product, ProductNeeded(BoostedScore(product, length, boost), length, boost)) << turn;
  }
  EXPECT_NEAR(ProductNeeded(7, 2, 1), 3, 1e-5);
  EXPECT_EQ(ProductNeeded(7, 0, 1), FLT_MAX);
}

TEST_F(Drawn, DamagedBytesAreRefused) {
  const Boosts boosts = {{.weight = 1, .when = {{.attribute = kText, .any_of = {1}}}, .attribute = kWhole}};
  const std::string bytes = ScanBoosts::Encode(boosts, {{1.}}, {{2.}});
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(ScanBoosts::Decode(bytes.substr(0, size), attributes_.schema));
  EXPECT_FALSE(ScanBoosts::Decode(bytes, {}));
  EXPECT_FALSE(ScanBoosts::Decode(ScanBoosts::Encode(boosts, {{1.}}, {{NAN}}), attributes_.schema));
  EXPECT_FALSE(ScanBoosts::Decode(ScanBoosts::Encode({{{.weight = 1, .attribute = kText}}}, {{1.}}, {}),
                                  attributes_.schema));
}

TEST(Boost, HalvesWithEachHalfLifeFromItsOrigin) {
  const Boost boost{.weight = 8, .attribute = 0, .origin = 100, .half_life = 10};
  EXPECT_EQ(boost.At(100), 8);
  EXPECT_EQ(boost.At(80), 2);
  EXPECT_EQ(boost.At(110), 4);
}

}  // namespace
}  // namespace genpin
