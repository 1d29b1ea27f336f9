#include "search/dealt/candidates.h"

#include <gmock/gmock.h>

#include <random>

#include "search/codes/test_targets.h"

namespace genpin {
namespace {

// Two tiles of rows, with other lists and scales, and a query for each candidate.
class CandidatesTest : public testing::TestWithParam<size_t> {
 protected:
  static constexpr size_t kCount = 101;
  static constexpr std::array<float, 2> kScores{0.25F, -0.5F};

  // The first rows and queries are as long as can be, and their roundings all go one way.
  CandidatesTest() : rows_(2 * kTileItems * width_, kRowBias), shorts_(kCount * width_) {
    std::mt19937 random(dim_);
    units_.rowwise().normalize();
    units_.topRows(2).setConstant((std::floor(32'000 / std::sqrt(static_cast<float>(dim_))) - 0.51F) /
                                  32'000);
    for (uint32_t i = 0; i < kCount; ++i) {
      all_.emplace_back(i * 10, i);
      for (size_t at = 0; at < dim_; ++at) Byte(i, at) = i < 2 ? 1 + (254 * i) : 1 + (random() % 255);
    }
    const float longest = 127 * std::sqrt(static_cast<float>(dim_));
    for (TileRows& tile : tiles_) tile.rounding.longest = longest * tile.rounding.scale;
  }

  uint8_t& Byte(size_t i, size_t at) { return rows_[(all_[i].place * width_) + at]; }

  // Those that pass, if each needs so much more than the most that its item can score, in lengths of a row.
  std::vector<uint32_t> Passing(double excess, size_t count) {
    std::vector<FineQuery> queries;
    for (size_t i = 0; i < kCount; ++i) {
      const auto& [list, rounding] = tiles_[all_[i].place / kTileItems];
      double most = kScores[list] + rounding.error + (excess * rounding.longest);
      for (size_t at = 0; at < dim_; ++at)
        most += double{RowOf(units_, i)[at]} * (Byte(i, at) - kRowBias) * rounding.scale;
      queries.push_back(RoundFinely(RowOf(units_, i), kScores.data(), &shorts_[i * width_]));
      queries.back().least = static_cast<float>(most);
    }
    Candidates candidates;
    candidates.Start(dim_, rows_.data(), tiles_.data(), queries.data());
    for (const auto [place, query] : std::span(all_).first(count)) {
      const Pair pair{static_cast<uint16_t>(place % kTileItems), static_cast<uint16_t>(query)};
      candidates.Add(place / kTileItems, 0, 1, [&](size_t) { return pair; });
    }
    std::vector<uint32_t> numbers;
    for (const auto [place, query] : candidates.Test()) {
      EXPECT_EQ(place, all_[query].place);
      numbers.push_back(query);
    }
    return numbers;
  }

  const size_t dim_ = GetParam();
  const size_t width_ = ByteWidth(dim_);
  Matrix units_ = Gaussians(kCount, dim_, 1);
  std::array<TileRows, 2> tiles_{{{1, {.scale = 0.01F, .error = 0.03F}}, {0, {.scale = 2, .error = 7}}}};
  hwy::AlignedVector<uint8_t> rows_;
  hwy::AlignedVector<int16_t> shorts_;
  std::vector<Candidate> all_;
};

TEST_P(CandidatesTest, KeepsAllThatMayReachInTheirOrderAndHardlyAnyOther) {
  const double query_error = 0.51 * std::sqrt(dim_) / 32'000;
  OnEveryTarget([&] {
    for (const size_t count : {size_t{0}, size_t{1}, size_t{16}, kCount}) {
      std::vector<uint32_t> all(count);
      std::iota(all.begin(), all.end(), 0);
      EXPECT_EQ(Passing(-1e-6, count), all);
      EXPECT_EQ(Passing(-INFINITY, count), all);
      EXPECT_THAT(Passing((2 * query_error) + 3e-6, count), testing::IsEmpty());
    }
  });
}

INSTANTIATE_TEST_SUITE_P(Dims, CandidatesTest, testing::Values(1, 5, 128, 200, 20'000));

}  // namespace
}  // namespace genpin
