// Each kernel that the guarantee rests on, against a scalar loop, on every instruction set.
#include "search/codes/code_kernels.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "search/codes/messages.h"
#include "search/codes/test_targets.h"
#include "search/codes/test_trials.h"

namespace genpin {
namespace {

constexpr std::array<size_t, 9> kDims{1, 2, 15, 17, 64, 100, 128, 300, kMaxDim};

bool Has(const Bits& bits, size_t item) { return ((bits.words[item / 64] >> (item % 64)) & 1U) != 0; }
void Set(Bits& bits, size_t item) { bits.words[item / 64] |= uint64_t{1} << (item % 64); }

void ExpectScalarLooks(const LookPlan& plan) {
  constexpr int kUsualClass = 11;
  std::mt19937_64 random(1);
  std::vector<Pick> axes(kMostAxes);
  std::iota(axes.begin(), axes.end(), 0);
  std::ranges::shuffle(axes, random);
  // The first item never falls short and the last always does, so that counts take every value.
  std::vector<Codes> codes(kMostAxes);
  CodedQuery common;
  for (size_t pick = 0; pick < common.picks.size(); ++pick) {
    common.picks[pick] = axes[pick] * kAxisWords;
    for (size_t item = 0; item < kTileItems; ++item) {
      for (Bits* bits : {&codes[axes[pick]].high, &codes[axes[pick]].low}) {
        if ((random() % (kTileItems - 1) < item) == (pick % 2 == 0)) Set(*bits, item);
      }
    }
  }
  Bits hidden;
  for (size_t item = 5; item < kTileItems; item += 37) Set(hidden, item);
  Bits classes;
  const std::span class_of(reinterpret_cast<uint8_t*>(&classes), sizeof classes);
  std::ranges::generate(class_of, [&] { return random() % (random() % 4 == 0 ? kClasses : 20); });
  const CodedTile tile{codes.data(), &classes, &hidden, TileKey(0.3), kUsualClass};

  std::vector<CodedQuery> queries(kMostQueries, common);
  std::vector<const CodedQuery*> pointers;
  std::vector<Key> visitors;
  std::vector<std::pair<int, int>> expected;
  for (int number = 0; CodedQuery& query : queries) {
    const int level = (number / 7) - 19;
    const size_t look = plan.For(level, kUsualClass);
    for (size_t i = 0; i < kLooks.size(); ++i) {
      std::ranges::generate(query.starts[i], [&] { return random() % (1U << kLooks[i].Digits()); });
      std::ranges::sort(query.starts[i]);
    }
    for (size_t item = 0; item < kTileItems; ++item) {
      int shortfall = 0;
      int bar = INT_MAX;
      if (const int at = look == LookPlan::kNoLook ? -1 : level + class_of[item / 8] - plan.first_level(look);
          at >= 0) {
        bar = BarOf(kLooks[look], query.starts[look][std::min(at, kBarLevels - 1)]);
        for (int pick = 0; pick < 2 * kLooks[look].ranks[0]; ++pick) {
          const auto& [high, low] = codes[axes[pick]];
          shortfall += ShortfallAt(kLooks[look], pick, (2 * Has(high, item)) + Has(low, item));
        }
      }
      if (shortfall <= bar && !Has(hidden, item)) expected.emplace_back(number, item);
    }
    pointers.push_back(&query);
    visitors.push_back(tile.key + (level << kLevelBits) + ((number % 7 * 5) << kQueryBits) + number);
    ++number;
  }

  OnEveryTarget([&] {
    for (const size_t at_once : {1, 37, 1024}) {
      Ahead ahead;
      std::vector<std::pair<int, int>> found;
      std::vector<Pair> pairs((at_once * kTileItems) + kPadding);
      for (size_t first = 0; first < visitors.size(); first += at_once) {
        const auto some = std::span(visitors).subspan(first, std::min(at_once, visitors.size() - first));
        const Passed passed = LookAtTile(tile, plan, some, pointers.data(), ahead, pairs.data());
        for (const Pair& pair : std::span(pairs).first(passed.pairs))
          found.emplace_back(pair.query, pair.item);
      }
      std::ranges::sort(found);
      EXPECT_TRUE(found == expected) << found.size() << " pairs, of " << expected.size();
    }
  });
}

TEST(Kernels, ALookPassesExactlyTheItemsWithinTheirBars) {
  const std::array plans{LookPlan(128, kGuaranteedMissChance, 0.1F, {7}),
                         LookPlan(192, kGuaranteedMissChance, 0.08F, {5}),
                         LookPlan(kMostAxes, kGuaranteedMissChance, 0.05F, {30}),
                         LookPlan::ForUnevenTiles(128, kGuaranteedMissChance, 0.1F)};
  for (size_t look = 0; look < kLooks.size(); ++look)
    ASSERT_TRUE(plans[0].bars(look) || plans[1].bars(look) || plans[2].bars(look)) << look;
  for (const LookPlan& plan : plans) ExpectScalarLooks(plan);
}

TEST(Kernels, RoundingStatesItsErrorAtAnyScale) {
  for (const size_t dim : kDims) {
    for (const float size : {0.F, 1e-44F, 1e-38F, 1e-31F, 1.F, 1e19F}) {
      const Matrix vector = size * Gaussians(1, dim, 5);
      OnEveryTarget([&] {
        hwy::AlignedVector<int8_t> bytes(ByteWidth(dim));
        const float scale = ByteScale(Flat(vector));
        const Rounding rounding = RoundToBytes(Flat(vector), scale, bytes.data());
        double squares = 0;
        for (size_t i = 0; i < dim; ++i) squares += std::pow((vector(i) / double{scale}) - bytes[i], 2);
        EXPECT_GE(rounding.error / scale, std::sqrt(squares)) << dim << " " << size;
        EXPECT_LE(rounding.error / scale, 0.51 * std::sqrt(dim));
        EXPECT_EQ(rounding.sum, std::accumulate(bytes.begin(), bytes.end(), 0));
      });
    }
  }
}

TEST(Kernels, FloatProductsErrByNoMoreThanIsAllowedFor) {
  for (const size_t dim : kDims) {
    const Matrix left = Gaussians(9, dim, 6);
    const Matrix right = Gaussians(70, dim, 7);
    std::vector<const float*> rows(right.rows());
    for (size_t j = 0; j < rows.size(); ++j) rows[j] = RowOf(right, j).data();
    OnEveryTarget([&] {
      const Matrix products = Times(left, PackedMatrix<float>(right.transpose()));
      for (Eigen::Index i = 0; i < left.rows(); ++i) {
        std::vector<float> dots(rows.size());
        Dots(rows, RowOf(left, i).data(), dim, dots.data());
        for (Eigen::Index j = 0; j < right.rows(); ++j) {
          const double exact = left.row(i).cast<double>().dot(right.row(j).cast<double>());
          const double allowed =
              0x1p-24 * static_cast<double>(dim) * left.row(i).norm() * right.row(j).norm();
          EXPECT_NEAR(products(i, j), exact, allowed);
          EXPECT_NEAR(dots[j], exact, allowed);
          EXPECT_NEAR(Dot(RowOf(left, i).data(), RowOf(right, j).data(), dim), exact, allowed);
        }
      }
    });
  }
}

}  // namespace
}  // namespace genpin
