#include "search/codes/exact_rows.h"

#include <gmock/gmock.h>

#include <numeric>

#include "search/codes/test_targets.h"

namespace genpin {
namespace {

// A tile's worth, far from the origin.
Items SomeItems(size_t dim, Precision precision) {
  Matrix rows = Gaussians(kTileItems, dim, dim).array() + 20;
  if (precision == Precision::kFloat16) rows = rows.cast<Eigen::half>().cast<float>().eval();
  std::vector<std::byte> bytes(rows.size() * BytesOf(precision));
  for (size_t i = 0; i < kTileItems; ++i)
    Narrow(RowOf(rows, i), precision, &bytes[i * dim * BytesOf(precision)]);
  Items items{.dim = dim};
  items.rows = {items.Keep(std::move(bytes)), precision};
  EXPECT_THAT(items.Row(5).Copy(), testing::ElementsAreArray(RowOf(rows, 5)));
  return items;
}

std::vector<uint32_t> Backwards() {
  std::vector<uint32_t> items(kTileItems);
  std::iota(items.rbegin(), items.rend(), 0);
  return items;
}

template <class Body>
void ForEachKind(Body body) {
  for (const size_t dim : {1, 30, 128, 200}) {
    for (const Precision precision : {Precision::kFloat32, Precision::kFloat16})
      OnEveryTarget([&] { body(SomeItems(dim, precision)); });
  }
}

TEST(ExactRows, RoundedRowsAreWithinTheMeasuredError) {
  ForEachKind([](const Items& items) {
    const std::vector<uint32_t> order = Backwards();
    const std::vector<float> centroid(items.dim, 20.1F);
    Bits hidden;
    hidden.words[1] = 0xff00;
    const TileResiduals tile{items, order.data(), hidden, centroid.data()};
    const TileRounding rounding = MeasureRounding(tile);
    hwy::AlignedVector<uint8_t> bytes(kTileItems * ByteWidth(items.dim));
    RoundRows(tile, rounding.scale, bytes.data());
    double worst = 0;
    double longest = 0;
    for (size_t place = 0; place < kTileItems; ++place) {
      if ((hidden.words[place / 64] >> (place % 64) & 1U) != 0) continue;
      const std::vector<float> row = items.Row(order[place]).Copy();
      Eigen::VectorXd rounded(items.dim);
      for (Eigen::Index i = 0; i < rounded.size(); ++i)
        rounded[i] = double{rounding.scale} * (bytes[(place * ByteWidth(items.dim)) + i] - kRowBias);
      const Eigen::VectorXd exact = ViewOf(row, 1).cast<double>().array() - double{centroid[0]};
      worst = std::max(worst, (rounded - exact).norm());
      longest = std::max(longest, rounded.norm());
    }
    EXPECT_LE(worst, rounding.error);
    EXPECT_GT(worst, 0.99 * rounding.error);
    EXPECT_LE(worst, 0.501 * rounding.scale * std::sqrt(items.dim));
    EXPECT_NEAR(longest, rounding.longest, 1e-5 * longest);
  });
}

TEST(Floats, EveryFloat16IsKeptExactlyAndNoOtherValueCountsAsOne) {
  std::vector<float> all;
  for (uint32_t bits = 0; bits <= UINT16_MAX; ++bits) {
    const auto value = static_cast<float>(Eigen::numext::bit_cast<Eigen::half>(static_cast<uint16_t>(bits)));
    if (std::isfinite(value)) all.push_back(value);
  }
  all.pop_back();  // so that they do not fill whole vectors
  OnEveryTarget([&] {
    ASSERT_EQ(PrecisionOf(all), Precision::kFloat16);
    std::vector<std::byte> bytes(2 * all.size());
    Narrow(all, Precision::kFloat16, bytes.data());
    const Floats halves(bytes, Precision::kFloat16);
    const std::vector<float> copy = halves.Copy();
    EXPECT_TRUE(std::ranges::equal(std::as_bytes(std::span(copy)), std::as_bytes(std::span(all))));
    for (const size_t first : {0, 1000, 20000})
      EXPECT_EQ(Score(&all[9000], halves.subspan(first, 131)), Score(&all[9000], &all[first], 131));
    for (const float other : {std::nextafter(1.F, 2.F), 0x1p-25F, 0x1.8p-24F, 65536.F, 1e-40F}) {
      std::vector<float> some(37, 1);
      some.back() = other;
      EXPECT_EQ(PrecisionOf(some), Precision::kFloat32) << other;
    }
  });
}

}  // namespace
}  // namespace genpin
