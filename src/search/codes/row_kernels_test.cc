#include "search/codes/row_kernels.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <utility>
#include <vector>

#include "search/codes/test_targets.h"

namespace genpin {
namespace {

constexpr size_t kQueries = (2 * Sweeper::kMostAtOnce) + 5;
using Pairs = std::vector<std::pair<int, int>>;  // of a query and an item

// A tile, and queries for the instruction set in use. The first rows and queries have the largest bytes.
class Rows {
 public:
  explicit Rows(size_t width) : width_(width), rows_(kTileItems * width, 255), bytes_(kQueries * width) {
    std::generate(rows_.begin() + static_cast<ptrdiff_t>(2 * width), rows_.end(), std::ref(random_));
    for (uint64_t& word : hidden_.words) word = random_() & (random_() << 1U);
    hidden_.words[0] = 0b10;
    hidden_.words[1] = ~uint64_t{0};
    hidden_.words[2] = 0x0f'f0'ff'7f'fe'00'80'01;
    while (queries_.size() < kQueries) AddQuery();
  }

  void ExpectScalarPairs() const {
    std::vector<Pair> pairs;
    for (uint16_t query = 0; query < kQueries; ++query) {
      for (uint16_t item = 0; item < kTileItems; ++item) {
        if (!Hidden(item)) pairs.push_back({item, query});
      }
    }
    const size_t count = pairs.size();
    pairs.resize(count + kPadding);
    std::vector<int32_t> margins(pairs.size());
    Ahead ahead;
    pairs.resize(TestPairs(test(), std::span(pairs).first(count), ahead, margins.data()));
    std::vector<Key> all(kQueries);
    std::iota(all.begin(), all.end(), 0);
    EXPECT_EQ(Sorted(pairs), Expected(all));
    for (size_t i = 0; i < pairs.size(); ++i) ASSERT_EQ(margins[i], margins_[pairs[i].query][pairs[i].item]);
  }

  // Sweeps `count` queries from `first`, in lanes that earlier calls have used for others.
  void ExpectScalarSweep(Key first, size_t count) {
    std::vector<Key> visitors(count);
    std::iota(visitors.begin(), visitors.end(), first + (5 << kQueryBits));
    std::vector<Pair> kept(count * kTileItems + 1);
    size_t size = 0;
    for (size_t at = 0; at < count; at += Sweeper::kMostAtOnce)
      size += sweeper_.Sweep(test(), hidden_, visitors, at, &kept[size]);
    kept.resize(size);
    EXPECT_EQ(Sorted(kept), Expected(visitors)) << count << " from " << first << ", width " << width_;
  }

 private:
  RowTest test() const { return {rows_.data(), width_, queries_.data(), starts_.data()}; }
  bool Hidden(size_t item) const { return (hidden_.words[item / 64] >> (item % 64) & 1U) != 0; }

  static Pairs Sorted(std::span<const Pair> pairs) {
    Pairs sorted;
    for (const Pair& pair : pairs) sorted.emplace_back(pair.query, pair.item);
    std::ranges::sort(sorted);
    return sorted;
  }

  Pairs Expected(std::span<const Key> visitors) const {
    Pairs expected;
    for (const Key key : visitors) {
      for (size_t item = 0; item < kTileItems; ++item) {
        if (!Hidden(item) && margins_[QueryOf(key)][item] >= 0) expected.emplace_back(QueryOf(key), item);
      }
    }
    return expected;
  }

  void AddQuery() {
    const size_t number = queries_.size();
    const int range = RowKernelsHere().query_range;
    const std::span bytes(&bytes_[number * width_], width_);
    std::ranges::generate(bytes, [&] {
      return number < 2 ? range : number < 4 ? -range : std::uniform_int_distribution(-range, range)(random_);
    });
    std::vector<int64_t>& margins = margins_.emplace_back();
    for (size_t item = 0; item < kTileItems; ++item)
      margins.push_back(std::inner_product(bytes.begin(), bytes.end(), &rows_[item * width_], int64_t{0}));
    // One item just meets each bound or just fails it, so the least error in its product shows.
    const int64_t edge = margins[number < 4 ? 0 : random_() % kTileItems];
    starts_.push_back(static_cast<int32_t>(number % 10 == 9 ? 1'000'000'000 : -edge - (number % 2)));
    for (int64_t& margin : margins) margin += starts_.back();
    queries_.push_back(bytes.data());
  }

  std::mt19937_64 random_{1};
  size_t width_;
  hwy::AlignedVector<uint8_t> rows_;
  hwy::AlignedVector<int8_t> bytes_;
  Bits hidden_{};
  std::vector<const int8_t*> queries_;
  std::vector<int32_t> starts_;
  std::vector<std::vector<int64_t>> margins_;
  Sweeper sweeper_;
};

TEST(RowKernels, ProductsOfBytesNeitherSaturateNorWrap) {
  for (const size_t width : {size_t{64}, size_t{128}, size_t{320}, kMaxDim})
    OnEveryTarget([&] { Rows(width).ExpectScalarPairs(); });
}

TEST(RowKernels, ASweepKeepsWhatAScalarLoopKeeps) {
  for (const size_t width : {64, 128, 192, 1024}) {
    OnEveryTarget([&] {
      ASSERT_EQ(Sweeper::kMostAtOnce % RowKernelsHere().block_size, 0);
      Rows rows(width);
      rows.ExpectScalarSweep(0, kQueries);
      for (size_t count = 1; count <= Sweeper::kMostAtOnce + 1; count += count <= 48 ? 1 : 16)
        rows.ExpectScalarSweep(static_cast<Key>(count / 3), count);
    });
  }
}

}  // namespace
}  // namespace genpin
