#include "search/plan/loss_bound.h"

#include <gtest/gtest.h>

#include <boost/math/distributions/binomial.hpp>
#include <random>
#include <vector>

namespace genpin {
namespace {

ChanceCounts CountsOf(const std::vector<ChanceCode>& items) {
  ChanceCounts counts{};
  for (const ChanceCode code : items) ++counts[code];
  return counts;
}

double BoundOfLaw(const std::vector<double>& law, uint32_t fatal) {
  double least = 1;
  for (uint32_t a = 0; a < fatal; ++a) {
    double excess = 0;
    for (size_t lost = a; lost < law.size(); ++lost) excess += law[lost] * static_cast<double>(lost - a);
    least = std::min(least, excess / (fatal - a));
  }
  return least;
}

// The law of the losses, from every way in which the groups' numbers can fall among the items' chances.
std::vector<double> Enumerate(std::vector<ChanceCode> items, uint32_t groups) {
  std::ranges::sort(items, std::greater());
  std::vector<double> edges{0};
  for (const ChanceCode code : items) edges.push_back(ChanceOf(code));
  edges.push_back(1);
  const size_t gaps = items.size() + 1;
  std::vector<double> law(gaps);
  for (size_t way = 0; way < static_cast<size_t>(std::pow(gaps, groups)); ++way) {
    std::vector<double> own(gaps);
    std::vector<double> losing(items.size());
    own[0] = 1;
    for (size_t group = 0, rest = way; group < groups; ++group, rest /= gaps) {
      own[0] *= edges[(rest % gaps) + 1] - edges[rest % gaps];
      for (size_t item = rest % gaps; item < items.size(); ++item) losing[item] += 1. / groups;
    }
    for (const double chance : losing) {
      for (size_t lost = gaps; lost-- > 0;)
        own[lost] = (own[lost] * (1 - chance)) + (lost > 0 ? own[lost - 1] * chance : 0);
    }
    for (size_t lost = 0; lost < gaps; ++lost) law[lost] += own[lost];
  }
  return law;
}

TEST(LossBound, IsThatOfEnumeration) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 200; ++trial) {
    std::vector<ChanceCode> items(1 + (random() % 8));
    for (ChanceCode& code : items) code = random() % 9 == 0 ? kNoChance : 16 + (8 * (random() % 8));
    const auto groups = static_cast<uint32_t>(1 + (random() % 4));
    const auto fatal = static_cast<uint32_t>(1 + (random() % 6));
    const double exact = BoundOfLaw(Enumerate(items, groups), fatal);
    EXPECT_GE(LossBound(CountsOf(items), fatal, groups), exact * (1 - 1e-12));
    EXPECT_LE(LossBound(CountsOf(items), fatal, groups), exact + 1e-10);
  }
}

TEST(LossBound, IsAMixtureOfBinomialsAtFullSize) {
  for (const auto [items, code, fatal, groups] : std::vector<std::array<uint32_t, 4>>{{25, 39, 11, 64},
                                                                                      {200, 130, 11, 64},
                                                                                      {200, 60, 11, 1000},
                                                                                      {2000, 90, 101, 48},
                                                                                      {500, 80, 26, 128},
                                                                                      {2300, 40, 101, 64}}) {
    std::vector<double> law(items + 1);
    for (uint32_t failed = 0; failed <= std::min(groups, 100U); ++failed) {
      const double share = pdf(boost::math::binomial(groups, ChanceOf(code)), failed);
      for (uint32_t lost = 0; lost <= items; ++lost)
        law[lost] += share * pdf(boost::math::binomial(items, static_cast<double>(failed) / groups), lost);
    }
    const double exact = BoundOfLaw(law, fatal);
    const double bound = LossBound(CountsOf(std::vector<ChanceCode>(items, code)), fatal, groups);
    EXPECT_GE(bound, exact * (1 - 1e-12));
    EXPECT_LE(bound, exact + 1e-9);
  }
}

TEST(LossBound, WhatItLeavesOutOnlyRaisesIt) {
  ChanceCounts counts{};
  std::fill(counts.begin() + 60, counts.begin() + 250, 1);
  for (const uint32_t fatal : {26, 101}) EXPECT_GT(LossBound(counts, fatal, 64), 0);
}

// Copies in a stratum go to distinct groups, and each group then fails for all of its copies at once.
TEST(LossBound, CoversCopiesThatAreDealtByAShuffle) {
  constexpr uint32_t kGroups = 8;
  constexpr uint32_t kFatal = 5;
  constexpr ChanceCode kCode = 32;
  constexpr int kSeeds = 100'000;
  std::mt19937_64 random(1);
  for (const auto [strata, each] : {std::pair(12, 1), {4, 3}, {2, 8}}) {
    int bad = 0;
    for (int seed = 0; seed < kSeeds; ++seed) {
      std::array<int, kGroups> failed;
      for (int& own : failed) own = std::bernoulli_distribution(ChanceOf(kCode))(random) ? 1 : 0;
      uint32_t lost = 0;
      for (int stratum = 0; stratum < strata; ++stratum) {
        std::ranges::shuffle(failed, random);
        lost += std::accumulate(failed.begin(), failed.begin() + each, 0);
      }
      bad += lost >= kFatal ? 1 : 0;
    }
    EXPECT_GT(bad, 0);
    EXPECT_LE(bad,
              kSeeds * LossBound(CountsOf(std::vector<ChanceCode>(strata * each, kCode)), kFatal, kGroups));
  }
}

TEST(LossBound, TheRoughOneIsNeverLessAndCloseForLongAnswers) {
  std::mt19937_64 random(1);
  int compared = 0;
  for (int trial = 0; trial < 400; ++trial) {
    const auto fatal = static_cast<uint32_t>(1 + (random() % 101));
    const auto groups = static_cast<uint32_t>(trial % 8 == 0 ? 1 + (random() % 8) : 48 + (random() % 200));
    ChanceCounts counts{};
    counts[39] = fatal;
    for (int lump = 0; lump < 5; ++lump) counts[60 + (random() % 196)] += random() % (20 * fatal);
    const double exact = LossBound(counts, fatal, groups);
    const double rough = RoughLossBound(counts, fatal, groups);
    EXPECT_GE(rough, exact - 1e-9) << "which allows for what the exact one leaves out";
    if (fatal < 50 || groups < 48 || exact < 1e-8) continue;
    EXPECT_LT(rough, 2 * exact);
    ++compared;
  }
  EXPECT_GT(compared, 20);
}

TEST(LossBound, TheQuickTestAgreesAndNeitherFallsAsItemsJoin) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 5; ++trial) {
    ChanceCounts counts{};
    counts[39] = 11;
    double before = 0;
    while (before < 1e-5) {
      ++counts[45 + (random() % 100)];
      const double bound = LossBound(counts, 11, 64);
      EXPECT_GE(bound, before - 1e-10);
      EXPECT_EQ(LossBoundWithin(counts, 11, 64, 8e-7), bound <= 8e-7);
      before = bound;
    }
  }
}

TEST(LossBound, TheQuickTestDoesNotDependOnEarlierOnes) {
  std::mt19937_64 random(1);
  int passed = 0;
  constexpr int kTrials = 3000;
  for (int trial = 0; trial < kTrials; ++trial) {
    ChanceCounts counts{};
    counts[39] = 11;
    for (int lump = 0; lump < 3; ++lump) counts[50 + (random() % 90)] += random() % 60;
    const uint32_t fatal = trial % 7 == 0 ? 12 : 11;
    const uint32_t groups = trial % 3 == 0 ? 128 : 64;
    const double limit = trial % 5 == 0 ? 8e-6 : 8e-7;
    const bool within = LossBound(counts, fatal, groups) <= limit;
    ASSERT_EQ(LossBoundWithin(counts, fatal, groups, limit), within);
    passed += within ? 1 : 0;
  }
  EXPECT_GT(passed, kTrials / 10);
  EXPECT_LT(passed, kTrials * 9 / 10);
}

}  // namespace
}  // namespace genpin
