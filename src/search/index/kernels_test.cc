// Each kernel against a scalar loop, on every instruction set that this machine has.
#include "search/index/kernels.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "hwy/targets.h"
#include "search/index/estimate.h"

namespace genpin {
namespace {

using Codes = std::vector<int8_t>;

int32_t Product(const Codes& a, const Codes& b) {
  int32_t sum = 0;
  for (size_t i = 0; i < a.size(); ++i) sum += a[i] * b[i];
  return sum;
}

class KernelsTest : public testing::TestWithParam<int64_t> {
 protected:
  void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }

  // The first is all extremes, which would saturate 16-bit sums.
  std::vector<Codes> RandomCodes(size_t count, size_t width, int most) {
    std::vector<Codes> all(count, Codes(width, static_cast<int8_t>(most)));
    for (Codes& codes : std::span(all).subspan(1)) {
      for (int8_t& code : codes)
        code = static_cast<int8_t>(static_cast<int>(random_() % (2 * most + 1)) - most);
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

TEST_P(KernelsTest, BlocksGiveEveryScoreAndTheBestOne) {
  for (const size_t width : {4, 48, 128}) {
    for (const size_t blocks : {1, 2, 3, 4, 7}) {
      const size_t count = blocks * kBlockSize;
      const auto items = RandomCodes(count, width, kMaxShortCode);
      const auto queries = RandomCodes(7, width, kMaxCode);
      const std::vector<float> biases = RandomFloats(count);
      BlockWriter writer(width);
      for (size_t i = 0; i < count; ++i) writer.Add(items[i].data(), static_cast<float>(1 + i % 3));
      std::vector<CodeRow> rows;
      rows.reserve(queries.size());
      for (const Codes& query : queries)
        rows.push_back({query.data(), Product(Codes(width, 1), query), 0.5F});

      std::vector<float> scores(queries.size() * count);
      std::vector<uint32_t> best(queries.size());
      ScoreBlocks(writer.blocks(), rows, scores.data(), count);
      BestInBlocks(writer.blocks(), biases.data(), rows, best.data());
      for (uint32_t i = 0; i < count; ++i) {
        for (uint32_t q = 0; q < queries.size(); ++q) {
          const float score =
              0.5F * static_cast<float>((1 + i % 3) * static_cast<int64_t>(Product(items[i], queries[q])));
          ASSERT_EQ(scores[q * count + i], score);
          ASSERT_LE(score + biases[i], scores[q * count + best[q]] + biases[best[q]]);
        }
      }
    }
  }
}

TEST_P(KernelsTest, AVectorOfAnyLengthIsBroughtToLengthOne) {
  for (const float size : {1e-30F, 1.F, 8e37F}) {
    std::vector<float> vector(37);
    vector[0] = 3 * size;
    vector[36] = -4 * size;
    EXPECT_NEAR(Normalise(vector, vector.data()) / size, 5, 1e-6);
    EXPECT_FLOAT_EQ(vector[36], -0.8F);
  }
  std::vector<float> zero(5);
  EXPECT_EQ(Normalise(zero, zero.data()), 0);
  EXPECT_THAT(zero, testing::Each(0));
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
  constexpr size_t kLists = 64;
  // Lists of one item of length 1, whose directions' scores have a deviation of 0.5.
  std::vector<float> traits(kTraits * kLists, 1);
  for (const Trait zero : {kHandicap, kLengthSpread}) std::fill_n(&traits[zero * kLists], kLists, 0);
  const std::vector<float> scales(kLists);
  const RoutingTable table{.scales = scales, .traits = traits};
  const QueryHeader query{.head_unit = 0.3F, .tail_unit = 0.4F};
  const std::vector<float> means = RandomFloats(kLists);
  std::vector<float> promises = means;
  for (float& promise : promises) promise += kPromising * (query.head_unit + query.tail_unit);

  double above = 0;
  double beyond = 0;
  for (const float mean : means) {
    above += std::erfc((1 - mean) / (0.5 * kNarrower) / std::sqrt(2)) / 2;
    beyond += mean < 0.5 ? std::erfc((1 - mean) / 0.5 / std::sqrt(2)) / 2 : 0;
  }
  // All lists as the sample, and then most of them picked.
  for (const ListSample sample : {ListSample{0, kLists}, ListSample{16, 16, 7}}) {
    Outlook outlook;
    outlook.Survey(table, query, promises.data(), -100, sample);
    EXPECT_NEAR(outlook.Above(1).items, above, 0.04 * above);
    outlook.Sound(1);
    EXPECT_NEAR(outlook.Beyond(1), beyond, 0.04 * beyond);
  }
}

INSTANTIATE_TEST_SUITE_P(Targets, KernelsTest, testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                         [](const auto& info) { return hwy::TargetName(info.param); });

}  // namespace
}  // namespace genpin
