#include "search/signatures/row_kernels.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <random>
#include <utility>
#include <vector>

#include "search/signatures/test_targets.h"

namespace genpin {
namespace {

constexpr uint32_t kFirstPlace = 7 * kTileItems;
constexpr size_t kQueries = (2 * QueryBlocks::kMostAtOnce) + 5;

// A tile, and queries for the instruction set in use. The first rows and queries have the largest bytes.
class Sweeping {
 public:
  explicit Sweeping(size_t width) : width_(width), rows_(kTileItems * width, 255), scales_(kTileItems) {
    std::generate(rows_.begin() + static_cast<ptrdiff_t>(2 * width), rows_.end(), std::ref(random_));
    std::ranges::generate(scales_, [&] { return std::uniform_real_distribution(0.5F, 2.F)(random_); });
    for (uint64_t& word : hidden_.words) word = random_() & (random_() << 1U);
    hidden_.words[0] = 0b10;
    hidden_.words[1] = ~uint64_t{0};
    hidden_.words[2] = 0x0f'f0'ff'7f'fe'00'80'01;
    while (queries_.size() < kQueries) AddQuery();
  }

  // Sweeps `count` queries from `first`, of the `added` that the blocks hold.
  void ExpectScalarPairs(size_t added, size_t first, size_t count) {
    SCOPED_TRACE(testing::Message() << count << " from " << first << " of " << added << ", width " << width_);
    blocks_.Clear(width_);
    for (size_t i = 0; i < added; ++i) blocks_.Add(Number(i), queries_[i].bytes.data(), queries_[i].bound);
    std::vector<Pair> kept(QueryBlocks::kMostAtOnce * kTileItems);
    kept.resize(blocks_.Sweep(first, count, rows_.data(), scales_.data(), hidden_, kFirstPlace, kept.data()));
    std::vector<std::pair<uint32_t, uint32_t>> got;
    got.reserve(kept.size());
    for (const Pair& pair : kept) got.emplace_back(pair.query, pair.place);
    std::ranges::sort(got);

    std::vector<std::pair<uint32_t, uint32_t>> expected;
    for (size_t i = first; i < first + count; ++i) {
      for (uint32_t item = 0; item < kTileItems; ++item) {
        const bool hidden = (hidden_.words[item / 64] >> (item % 64) & 1U) != 0;
        if (!hidden && queries_[i].reaches[item] >= queries_[i].bound.least)
          expected.emplace_back(Number(i), kFirstPlace + item);
      }
    }
    EXPECT_EQ(got, expected);
  }

 private:
  struct Query {
    std::vector<int8_t> bytes;
    RowBound bound;
    std::vector<float> reaches;  // of each item
  };

  static uint32_t Number(size_t query) { return 1000 + (3 * query); }

  void AddQuery() {
    const size_t number = queries_.size();
    const int range = RowKernelsHere().query_range;
    Query& query = queries_.emplace_back();
    query.bytes.assign(width_, static_cast<int8_t>(number < 2 ? range : -range));
    if (number >= 4)
      std::ranges::generate(query.bytes,
                            [&] { return std::uniform_int_distribution(-range, range)(random_); });
    query.bound.bias = 128 * std::accumulate(query.bytes.begin(), query.bytes.end(), 0);
    query.bound.slack = std::uniform_real_distribution(0.F, 5000.F)(random_);
    for (size_t item = 0; item < kTileItems; ++item) {
      const int32_t product =
          std::inner_product(query.bytes.begin(), query.bytes.end(), &rows_[item * width_], 0);
      query.reaches.push_back((static_cast<float>(product - query.bound.bias) + query.bound.slack) *
                              scales_[item]);
    }
    // One item just meets each bound or just fails it, so the least error in its product shows.
    constexpr float kInfinity = std::numeric_limits<float>::infinity();
    const float edge = query.reaches[number < 4 ? 0 : random_() % kTileItems];
    query.bound.least = number % 2 == 0 ? edge : std::nextafter(edge, kInfinity);
    if (number % 10 == 9) query.bound.least = -kInfinity;
  }

  std::mt19937_64 random_{1};
  size_t width_;
  std::vector<uint8_t> rows_;
  std::vector<float> scales_;
  Bits hidden_{};
  std::vector<Query> queries_;
  QueryBlocks blocks_;
};

TEST(RowKernels, ASweepKeepsWhatAScalarLoopKeeps) {
  for (const size_t width : {64, 128, 192, 1024}) {
    OnEveryTarget([&] {
      constexpr size_t kMost = QueryBlocks::kMostAtOnce;
      const size_t block = RowKernelsHere().block_size;
      ASSERT_EQ(kMost % block, 0);
      Sweeping sweeping(width);
      for (size_t first = 0; first < kQueries; first += kMost)
        sweeping.ExpectScalarPairs(kQueries, first, std::min(kMost, kQueries - first));
      sweeping.ExpectScalarPairs(kQueries, block, block);
      // The unused lanes of the last block still hold earlier queries.
      for (size_t count = 0; count <= kMost; ++count) sweeping.ExpectScalarPairs(count, 0, count);
    });
  }
}

}  // namespace
}  // namespace genpin
