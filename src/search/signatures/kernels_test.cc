// Each kernel that the guarantee rests on, against a scalar loop, on every instruction set.
#include "search/signatures/kernels.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "search/signatures/row_kernels.h"
#include "search/signatures/test_targets.h"

namespace genpin {
namespace {

constexpr std::array<size_t, 9> kDims{1, 2, 15, 17, 64, 100, 128, 300, kMaxDim};

bool Has(const Bits& bits, size_t item) { return ((bits.words[item / 64] >> (item % 64)) & 1U) != 0; }
void Set(Bits& bits, size_t item) { bits.words[item / 64] |= uint64_t{1} << (item % 64); }
bool OnPositiveSide(size_t pick) { return pick % kStepPlanes < kStepPlanes / 2; }

TEST(Kernels, ALookPassesExactlyTheItemsWithinItsBar) {
  constexpr uint32_t kFirstPlace = UINT32_MAX - (2 * kTileItems) + 1;
  std::mt19937_64 random(1);
  std::vector<uint16_t> planes(kHyperplanes);
  std::iota(planes.begin(), planes.end(), 0);
  std::ranges::shuffle(planes, random);
  std::array<ColumnOffset, kMostSteps * kStepPlanes> offsets;
  std::vector<Bits> columns(kHyperplanes);
  Bits hidden;
  // The first item never disagrees and the last always does, so that counts take every value.
  for (size_t pick = 0; pick < offsets.size(); ++pick) {
    offsets[pick] = OffsetOf(planes[pick]);
    for (size_t item = 0; item < kTileItems; ++item) {
      if ((random() % (kTileItems - 1) < item) != OnPositiveSide(pick)) Set(columns[planes[pick]], item);
    }
  }
  for (size_t item = 5; item < kTileItems; item += 37) Set(hidden, item);

  std::vector<Visit> visits;
  std::vector<std::pair<uint32_t, uint32_t>> expected;
  for (size_t steps = 0; steps <= kMostSteps; ++steps) {
    std::vector<size_t> counts(kTileItems);
    for (size_t i = 0; i < steps * kStepPlanes * kTileItems; ++i)
      counts[i % kTileItems] +=
          Has(columns[planes[i / kTileItems]], i % kTileItems) != OnPositiveSide(i / kTileItems);
    for (size_t bar = 0; bar <= Look::kHighestBar; ++bar) {
      const auto query = static_cast<uint32_t>(visits.size());
      visits.push_back({offsets.data(), query, {static_cast<uint8_t>(steps), static_cast<uint8_t>(bar)}});
      for (uint32_t item = 0; item < kTileItems; ++item) {
        if (counts[item] <= bar && !Has(hidden, item)) expected.emplace_back(query, kFirstPlace + item);
      }
    }
  }

  OnEveryTarget([&] {
    std::vector<std::pair<uint32_t, uint32_t>> found;
    std::vector<Pair> passed((kMostVisits * kTileItems) + kPairsPadding);
    for (size_t first = 0, size = 1; first < visits.size(); first += size, size = (size % kMostVisits) + 1) {
      const auto some = std::span(visits).subspan(first, std::min(size, visits.size() - first));
      const size_t count = LookAtTile(columns.data(), hidden, kFirstPlace, some, {}, passed.data());
      for (const Pair& pair : std::span(passed).first(count)) found.emplace_back(pair.query, pair.place);
    }
    std::ranges::sort(found);
    EXPECT_TRUE(found == expected) << found.size() << " pairs, of " << expected.size();
  });
}

TEST(Kernels, ProductsOfBytesNeitherSaturateNorWrap) {
  constexpr uint32_t kRows = 7;
  std::mt19937_64 random(2);
  for (const size_t dim : kDims) {
    const size_t width = ByteWidth(dim);
    hwy::AlignedVector<uint8_t> rows(kRows * width, 255);
    std::generate(rows.begin() + width, rows.end(), std::ref(random));
    OnEveryTarget([&] {
      const int range = RowKernelsHere().query_range;
      hwy::AlignedVector<int8_t> bytes(3 * width, static_cast<int8_t>(range));
      std::fill_n(&bytes[width], width, -range);
      std::generate(bytes.begin() + (2 * width), bytes.end(),
                    [&] { return std::uniform_int_distribution(-range, range)(random); });
      const std::array<const int8_t*, 3> queries{bytes.data(), &bytes[width], &bytes[2 * width]};
      constexpr uint32_t kPairs = 3 * kRows;
      std::array<Pair, kPairs + kPairsPadding> pairs;
      std::array<int32_t, kPairs + kPairsPadding> products;
      for (uint32_t i = 0; i < kPairs; ++i) pairs[i] = {i % 3, i % kRows};
      MultiplyPairs(rows.data(), queries.data(), width, std::span(pairs).first(kPairs), products.data());
      for (uint32_t i = 0; i < kPairs; ++i) {
        const int8_t* query = queries[i % 3];
        EXPECT_EQ(products[i],
                  std::inner_product(query, query + width, &rows[i % kRows * width], int64_t{0}));
      }
    });
  }
}

TEST(Kernels, SignsAreThoseOfTheProducts) {
  Matrix products = Gaussians(5, 64, 3);
  products.row(0).head(4) << 0.F, -0.F, 1e-45F, -1e-45F;
  OnEveryTarget([&] {
    std::array<Bits, 5> columns;
    StoreSigns(Flat(products), 3, columns.data());
    for (size_t i = 0; i < columns.size() * kTileItems; ++i) {
      const size_t item = i % kTileItems;
      EXPECT_EQ(Has(columns[i / kTileItems], item),
                item / 64 == 3 && products(i / kTileItems, item % 64) > 0);
    }
  });
}

TEST(Kernels, KeysSortAsTheirValuesDo) {
  const RowMajor<double> values = Gaussians(1, kHyperplanes, 4).cast<double>();
  for (const auto& [side, least] : {std::pair(1., 0.), {1., 1.3}, {-1., 1.3}}) {
    std::vector<uint64_t> expected;
    for (size_t i = 0; i < kHyperplanes; ++i) {
      if (side * values(i) > least) expected.push_back(i);
    }
    std::ranges::sort(expected, {}, [&](uint64_t i) { return side * values(i); });
    OnEveryTarget([&] {
      std::vector<uint64_t> keys(kHyperplanes + kKeysPadding);
      keys.resize(KeysAbove(Flat(values), side, least, keys.data()));
      std::ranges::sort(keys);
      for (uint64_t& key : keys) key %= kHyperplanes;
      EXPECT_EQ(keys, expected);
    });
  }
}

TEST(Kernels, RoundingStatesItsErrorAtAnyScale) {
  for (const size_t dim : kDims) {
    for (const float size : {0.F, 1e-44F, 1e-38F, 1e-31F, 1.F, 1e19F}) {
      const Matrix vector = size * Gaussians(1, dim, 5);
      OnEveryTarget([&] {
        hwy::AlignedVector<int8_t> bytes(ByteWidth(dim));
        const Rounding rounding = RoundToBytes(Flat(vector), bytes.data());
        double squares = 0;
        for (size_t i = 0; i < dim; ++i)
          squares += std::pow((vector(i) / double{rounding.scale}) - bytes[i], 2);
        EXPECT_GE(rounding.error, std::sqrt(squares)) << dim << " " << size;
        EXPECT_LE(rounding.error, 0.51 * std::sqrt(dim));
        EXPECT_EQ(rounding.sum, std::accumulate(bytes.begin(), bytes.end(), 0));
      });
    }
  }
}

TEST(Kernels, FloatProductsErrByNoMoreThanIsAllowedFor) {
  for (const size_t dim : kDims) {
    const Matrix left = Gaussians(9, dim, 6);
    const Matrix right = Gaussians(70, dim, 7);
    OnEveryTarget([&] {
      const Matrix products = Times(left, PackedMatrix<float>(right.transpose()));
      for (Eigen::Index i = 0; i < left.rows(); ++i) {
        for (Eigen::Index j = 0; j < right.rows(); ++j) {
          const double exact = left.row(i).cast<double>().dot(right.row(j).cast<double>());
          const double allowed =
              0x1p-24 * static_cast<double>(dim) * left.row(i).norm() * right.row(j).norm();
          EXPECT_NEAR(products(i, j), exact, allowed);
          EXPECT_NEAR(Dot(RowOf(left, i).data(), RowOf(right, j).data(), dim), exact, allowed);
        }
      }
    });
  }
}

}  // namespace
}  // namespace genpin
