#include "search/plan/certificate.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "search/codes/loss_table.h"

namespace genpin {
namespace {

constexpr ChanceCode kWorst = 39;  // 0.034. The tally of 200 admits 14 such hits.
constexpr RoundTerms kLoose{.caution = Caution::kLoose, .groups = 64, .worst = kWorst};

// A stretch of the hits, best first.
struct Stretch {
  uint32_t hits;
  ChanceCode chance = kNoChance;
  bool taken = true;
  std::optional<int64_t> value;
};

Certificate Of(const RoundTerms& terms, std::initializer_list<Stretch> all, uint32_t count = 200,
               uint32_t cap = 0) {
  Certificate certificate(terms, count, cap);
  for (const Stretch& stretch : all) {
    const Hit hit{.id = 0,
                  .score = 0,
                  .chance = stretch.chance,
                  .has_value = stretch.value.has_value(),
                  .value = stretch.value.value_or(0)};
    for (uint32_t i = 0; i < stretch.hits; ++i)
      stretch.taken ? certificate.Take(hit) : certificate.PassOver(hit);
  }
  return certificate;
}

TEST(Certificate, TalliesTheHitsThatCanRankAboveTheLastLoss) {
  EXPECT_TRUE(Of(kLoose, {{175}, {14, kWorst}, {11, kWorst}}).Tallies());
  EXPECT_FALSE(Of(kLoose, {{174}, {15, kWorst}, {11}}).Tallies());
}

TEST(Certificate, ExcludedHitsCountAlikeInTheirPlacesAndAllAtOnce) {
  constexpr uint32_t kCount = 400;
  RoundTerms terms = kLoose;
  terms.exclusions = terms.ranks_capped = true;
  std::mt19937 random(1);
  int shallow = 0;
  for (uint32_t trial = 0; trial < 40; ++trial) {
    const uint32_t cap = trial % 2;
    Certificate in_order(terms, kCount, cap);
    Certificate at_once(terms, kCount, cap);
    ASSERT_FALSE(at_once.needs_order());
    std::vector<Hit> answer;
    std::vector<Hit> excluded;
    for (int64_t id = 0; id < 4000; ++id) {
      const int64_t tied = id / 10;
      const Hit hit{id, -static_cast<float>(tied), static_cast<ChanceCode>(100 + (random() % 8))};
      const bool taken = answer.size() < kCount && random() % 1000 < 175;
      if (answer.size() < kCount) taken ? in_order.Take(hit) : in_order.PassOver(hit);
      if (taken) at_once.Take(hit);
      (taken ? answer : excluded).push_back(hit);
    }
    std::vector<uint32_t> places(excluded.size());
    std::iota(places.begin(), places.end(), 0);
    std::ranges::shuffle(places, random);
    at_once.PassOverAll(excluded, places, answer);
    EXPECT_EQ(at_once.tally(), in_order.tally());
    EXPECT_EQ(at_once.Shallow(), in_order.Shallow());
    shallow += in_order.Shallow() ? 1 : 0;
  }
  EXPECT_GT(shallow, 0);
  EXPECT_LT(shallow, 40);
}

TEST(Certificate, UnderACapThoseAreAll) {
  EXPECT_TRUE(Of(kLoose, {{186}, {14, kWorst}}, 200, 2).Tallies());
  EXPECT_FALSE(Of(kLoose, {{185}, {15, kWorst}}, 200, 2).Tallies());
}

TEST(Certificate, WithExclusionsSoAreThreeMoreOfEachValue) {
  RoundTerms terms = kLoose;
  terms.exclusions = true;
  const auto tallies = [&](uint32_t others, uint32_t excluded) {
    return Of(terms,
              {{50},
               {others, kWorst},
               {excluded, kWorst, false, 7},
               {2, kNoChance, true, 7},
               {50, kWorst, false, 7},
               {148 - others}},
              200, 2)
        .Tallies();
  };
  EXPECT_TRUE(tallies(11, 0));
  EXPECT_FALSE(tallies(12, 0));
  EXPECT_TRUE(tallies(11, 3));
  // The value's items in the answer then lie beyond those that are tallied.
  EXPECT_FALSE(tallies(0, 4));
}

TEST(Certificate, AGreaterCapHasMoreSparesAndTalliesThemAll) {
  RoundTerms terms = kLoose;
  terms.exclusions = true;
  const auto tallies = [&](uint32_t others, uint32_t excluded) {
    return Of(terms,
              {{50},
               {others, kWorst},
               {excluded, kWorst, false, 7},
               {40, kNoChance, true, 7},
               {50, kWorst, false, 7},
               {110 - others}},
              200, 40)
        .Tallies();
  };
  EXPECT_TRUE(tallies(1, 13));
  EXPECT_FALSE(tallies(2, 0));
  EXPECT_FALSE(tallies(0, 14));
}

TEST(Certificate, WhatACapSkipsBeyondTheSparesDeepensOnlyAStrictRound) {
  const auto shallow = [](Caution caution) {
    return Of({.caution = caution, .exclusions = true},
              {{2, kNoChance, true, 7}, {kMostHead, kNoChance, false, 7}, {198}}, 200, 2)
        .Shallow();
  };
  EXPECT_TRUE(shallow(Caution::kLoose));
  EXPECT_FALSE(shallow(Caution::kFirstRound));
  EXPECT_FALSE(shallow(Caution::kAnyLook));
}

TEST(Certificate, ExcludedHitsCountAmongThem) {
  EXPECT_FALSE(Of(kLoose, {{15, kWorst, false}, {200}}).Tallies());
  EXPECT_FALSE(Of(kLoose, {{189}, {15, kWorst, false}, {11}}).Tallies());
  EXPECT_TRUE(Of(kLoose, {{190}, {15, kWorst, false}, {10}}).Tallies());
}

TEST(Certificate, FewerGroupsOrUnknownChancesFailIt) {
  RoundTerms terms = kLoose;
  terms.groups = 56;
  EXPECT_FALSE(Of(terms, {{14, kWorst}, {186}}).Tallies());
  terms.groups = 1;
  EXPECT_FALSE(Of(terms, {{200}}).Tallies());
  terms = kLoose;
  terms.passed_over = 1;
  EXPECT_FALSE(Of(terms, {{200}}).Tallies());
}

TEST(Certificate, AWholeAnswerPassesAtTheLeastChanceOfADrawnTable) {
  const ChanceCode least = CodeOfChance(LossDraws{.draws = LossTable::kDraws}.UpperChance(0));
  EXPECT_TRUE(Of(kLoose, {{200, least}}, 200, 1).Tallies());
}

TEST(Certificate, ALongerAnswerBearsMore) {
  EXPECT_TRUE(Of(kLoose, {{300, kWorst}, {1700}}, 2000).Tallies());
  EXPECT_FALSE(Of(kLoose, {{500, kWorst}, {1500}}, 2000).Tallies());
}

TEST(Certificate, ARungTalliesAllThatIsExcludedOrCappedAgainstItsOwnShare) {
  constexpr RoundTerms kRung{.caution = Caution::kLoose,
                             .exclusions = true,
                             .groups = 64,
                             .worst = kWorst,
                             .on_ladder = true,
                             .ranks_capped = true};
  const auto most_borne = [](const RoundTerms& terms, std::optional<int64_t> value) {
    uint32_t hits = 0;
    while (hits < 1000 &&
           Of(terms, {{3, kNoChance, true, 7}, {hits + 1, kWorst, false, value}, {997}}, 1000, 3).Tallies())
      ++hits;
    return hits;
  };
  RoundTerms plain = kRung;
  plain.on_ladder = false;
  EXPECT_GT(most_borne(kRung, {}), 100);
  EXPECT_LT(most_borne(kRung, {}), most_borne(plain, {}));
  EXPECT_EQ(most_borne(kRung, 7), most_borne(kRung, {}));
  EXPECT_EQ(most_borne(plain, 7), most_borne(plain, {}));
  plain.ranks_capped = false;
  EXPECT_EQ(most_borne(plain, 7), 1000);

  const auto room = static_cast<uint32_t>(MostRungHead(1000) - 1051);
  const Certificate deep = Of(kRung, {{room, kNoChance, false, 7}, {1000}}, 1000, 3);
  EXPECT_TRUE(deep.Shallow() && deep.Tallies());
  EXPECT_FALSE(Of(kRung, {{room + 1, kNoChance, false, 7}, {1000}}, 1000, 3).Shallow());
}

// Paging by one would otherwise meet every item that the pages before it lost.
TEST(Certificate, AllCountsUpTo200NeedLowChancesAboveEachHeadOfTheAnswer) {
  for (const uint32_t count : {1, 20, 200}) {
    EXPECT_TRUE(Of(kLoose, {{7}, {5, kWorst}, {188}}, count).Tallies());
    EXPECT_FALSE(Of(kLoose, {{6}, {5, kWorst}, {189}}, count).Tallies());
    EXPECT_FALSE(Of(kLoose, {{1, kWorst, false}, {200}}, count).Tallies());
  }
  EXPECT_TRUE(Of(kLoose, {{1, kWorst, false}, {201}}, 201).Tallies());
}

TEST(Certificate, AnAnswerMayLieOnlySoDeep) {
  for (const auto [caution, most] : {std::pair(Caution::kLoose, kMostFirstHead),
                                     {Caution::kFirstRound, kMostFirstHead},
                                     {Caution::kAnyLook, kMostHead}}) {
    const auto room = static_cast<uint32_t>(most - 211);
    EXPECT_TRUE(Of({.caution = caution}, {{room, kNoChance, false}, {200}}).Shallow());
    EXPECT_FALSE(Of({.caution = caution}, {{room + 1, kNoChance, false}, {200}}).Shallow());
    EXPECT_FALSE(Of({.caution = caution, .passed_over = room + 1}, {{200}}).Shallow());
  }
  EXPECT_TRUE(Of({.caution = Caution::kExact, .passed_over = 1'000'000}, {{200}}).Shallow());
}

}  // namespace
}  // namespace genpin
