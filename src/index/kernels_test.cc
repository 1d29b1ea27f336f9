// Each kernel against a scalar loop, on every instruction set that this machine has.
#include "index/kernels.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <tuple>

#include "hwy/targets.h"
#include "index/estimate.h"

namespace genpin {
namespace {

using Codes = std::vector<int8_t>;

int32_t Product(const Codes& a, const Codes& b, int bias = 0) {
  int32_t sum = 0;
  for (size_t i = 0; i < a.size(); ++i) sum += (a[i] + bias) * b[i];
  return sum;
}

class KernelsTest : public testing::TestWithParam<int64_t> {
 protected:
  void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }

  // The first is all extremes, which would saturate 16-bit sums.
  std::vector<Codes> RandomCodes(size_t count, size_t width) {
    std::vector<Codes> all(count, Codes(width, kMaxCode));
    for (Codes& codes : std::span(all).subspan(1)) {
      for (int8_t& code : codes) code = static_cast<int8_t>(static_cast<int>(random_() % 255) - kMaxCode);
    }
    return all;
  }

  std::vector<float> RandomFloats(size_t count) {
    std::vector<float> values(count);
    for (float& value : values) value = std::normal_distribution<float>()(random_);
    return values;
  }

  std::mt19937 random_{7};
};

struct Queue {
  std::vector<std::tuple<uint32_t, uint32_t, int32_t>> Items() const {
    std::vector<std::tuple<uint32_t, uint32_t, int32_t>> all;
    all.reserve(items.size);
    for (size_t i = 0; i < items.size; ++i) all.emplace_back(places[i], labels[i], values[i]);
    std::ranges::sort(all);
    return all;
  }

  std::vector<uint32_t> places = std::vector<uint32_t>(4096);
  std::vector<uint32_t> labels = places;
  std::vector<int32_t> values = std::vector<int32_t>(4096);
  Candidates items{places.data(), labels.data(), values.data()};
};

TEST_P(KernelsTest, BlocksGiveEveryScoreTheBestOneAndThoseOverABar) {
  for (const size_t width : {4, 48, 128}) {
    for (const size_t blocks : {1, 2, 3, 4, 7}) {
      const size_t count = blocks * kBlockSize;
      const auto items = RandomCodes(count, width);
      const auto queries = RandomCodes(7, width);
      const std::vector<float> biases = RandomFloats(count);
      BlockWriter writer(width);
      for (size_t i = 0; i < count; ++i) writer.Add(items[i].data(), static_cast<float>(1 + i % 3));
      std::vector<CodeRow> rows;
      std::vector<HeadQuery> heads;
      for (uint32_t q = 0; q < queries.size(); ++q) {
        rows.push_back({queries[q].data(), Product(Codes(width, 1), queries[q]), 0.5F});
        heads.push_back({queries[q].data(), Product(items[3], queries[q], kCodeBias), 11, q});
      }

      std::vector<float> scores(queries.size() * count);
      std::vector<uint32_t> best(queries.size());
      Queue passed;
      ScoreBlocks(writer.blocks(), rows, scores.data(), count);
      BestInBlocks(writer.blocks(), biases.data(), rows, best.data());
      FilterHeads(writer.blocks(), 100, heads, writer.blocks().codes, passed.items);

      decltype(passed.Items()) expected;
      for (uint32_t i = 0; i < count; ++i) {
        for (uint32_t q = 0; q < queries.size(); ++q) {
          const float score =
              0.5F * static_cast<float>((1 + i % 3) * static_cast<int64_t>(Product(items[i], queries[q])));
          ASSERT_EQ(scores[q * count + i], score);
          ASSERT_LE(score + biases[i], scores[q * count + best[q]] + biases[best[q]]);
          if (Product(items[i], queries[q], kCodeBias) >= heads[q].head_bar)
            expected.emplace_back(100 + i, q, 11);
        }
      }
      ASSERT_EQ(passed.Items(), expected);
    }
  }
}

TEST_P(KernelsTest, RowsPassIfTheyReachTheirBar) {
  for (const size_t width : {64, 128, 320}) {
    const auto items = RandomCodes(53, width);
    const auto queries = RandomCodes(3, width);
    std::vector<uint8_t> rows;
    Codes flat;
    for (const Codes& item : items) {
      for (const int8_t code : item) rows.push_back(code + kCodeBias);
    }
    for (const Codes& query : queries) flat.insert(flat.end(), query.begin(), query.end());
    Queue in;
    Queue out;
    decltype(out.Items()) expected;
    for (uint32_t i = 0; i < items.size(); ++i, ++in.items.size) {
      const int32_t sum = Product(items[i], queries[i % 3], kCodeBias);
      in.places[i] = i;
      in.labels[i] = i % 3 << 8 | 5;
      in.values[i] = sum + static_cast<int>(random_() % 2);
      if (in.values[i] == sum) expected.emplace_back(i, in.labels[i], sum);
    }
    FilterRows(rows.data(), flat.data(), width, false, in.items, out.items);
    FilterRows(rows.data(), flat.data(), width, true, in.items, out.items);
    EXPECT_EQ(out.Items(), expected);
    EXPECT_EQ(in.items.size, 0);
  }
}

TEST_P(KernelsTest, TwelveBitCodesGiveTheFloatProduct) {
  for (const size_t dim : {3, 64, 100, 128, 200}) {
    const size_t width = CodeWidth(dim);
    const std::vector<float> item = RandomFloats(dim);
    const std::vector<float> query = RandomFloats(dim);
    Codes item_codes(width);
    Codes query_codes(width);
    std::vector<uint8_t> nibbles(width);
    const FineRow a = QuantizeFinely(item, MaxMagnitude(item) / kMaxCode, item_codes.data(), nibbles.data());
    const FineRow b =
        QuantizeFinely(query, MaxMagnitude(query) / kMaxCode, query_codes.data(), &nibbles[width / 2]);
    std::vector<uint8_t> row;
    for (const int8_t code : item_codes) row.push_back(code + kCodeBias);
    const int32_t fine = DotFine(row.data(), nibbles.data(), query_codes.data(), &nibbles[width / 2], width) -
                         kCodeBias * b.fine_sum - kFineSteps / 2 * b.coarse.sum;
    const double exact = std::inner_product(item.begin(), item.end(), query.begin(), 0.0);
    const double lengths =
        std::sqrt(Dot(item.data(), item.data(), dim) * Dot(query.data(), query.data(), dim));
    EXPECT_NEAR((Product(item_codes, query_codes) + fine / 16.0) * a.coarse.scale * b.coarse.scale, exact,
                3e-4 * lengths);
    EXPECT_NEAR(Dot(item.data(), query.data(), dim), exact, 1e-6 * lengths);
  }
}

TEST_P(KernelsTest, RowsMultiplyByAMatrix) {
  constexpr size_t kRows = 11;
  constexpr size_t kInner = 5;
  constexpr size_t kColumns = 37;
  const std::vector<float> in = RandomFloats(kRows * kInner);
  const std::vector<float> matrix = RandomFloats(kInner * kColumns);
  std::vector<float> expected(kRows * kColumns);
  for (size_t at = 0; at < expected.size(); ++at) {
    for (size_t i = 0; i < kInner; ++i)
      expected[at] += in[at / kColumns * kInner + i] * matrix[i * kColumns + at % kColumns];
  }
  std::vector<float> out(expected.size());
  MultiplyRows(in, kInner, matrix, out.data());
  EXPECT_THAT(out, testing::Pointwise(testing::FloatNear(1e-5), expected));
}

TEST_P(KernelsTest, TheEstimateFollowsTheGaussianTail) {
  const std::vector<float> means = RandomFloats(64);
  const std::vector<float> ones(means.size(), 1);
  std::vector<float> deviations(means.size());
  const Summit summit = CombineSpreads(means, ones.data(), 0.3F, ones.data(), 0.4F, 2, deviations.data());
  EXPECT_NEAR(summit.reach, std::ranges::max(means) + 1, 0.01);

  Selection near;
  near.Pick({means.data(), deviations.data(), ones.data(), means.size()}, 1, 4);
  EXPECT_EQ(near.size(),
            std::ranges::count_if(means, [&](float mean) { return mean + 4 * deviations[0] >= 1; }));
  double expected = 0;
  for (const float mean : means) expected += std::erfc((1 - mean) / 0.5 / std::sqrt(2)) / 2;
  EXPECT_NEAR(ExpectedAbove(near.lists(), 1, -100).items, expected, 0.04 * expected);
}

INSTANTIATE_TEST_SUITE_P(Targets, KernelsTest, testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                         [](const auto& info) { return hwy::TargetName(info.param); });

}  // namespace
}  // namespace genpin
