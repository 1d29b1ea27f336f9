#include "commands/publish/quality/judgement.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace genpin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr int kItems = 1000;

// Of so many users, the first `hits` get their next view. Each has the vector `user`.
Appraisal Hitting(int users, int hits, const std::vector<float>& user = {1, 0}) {
  Appraisal it;
  it.catalog.items = kItems;
  it.weights.emplace_back().set_digest(std::to_string(hits));
  for (int i = 0; i < users; ++i) {
    it.held_out.views.push_back(i % kItems);
    it.held_out.users.push_back(user);
    it.ranks.push_back(i < hits ? 100 : 900);
  }
  return it;
}

// The serving generation did as well on its own sample, unless `before` has another rate.
pb::Judgement Against(const Appraisal& serving, const Appraisal& fresh, pb::Judgement before = {}) {
  if (before.hit_rate() == 0) before.set_hit_rate(1);
  pb::Manifest manifest;
  *manifest.mutable_judgement() = before;
  return Judge({ExcerptPlan(kItems), {fresh}, {{serving}}}, manifest);
}

TEST(Judgement, AWarmStartMayLoseFewerHitsThanTrainingAnew) {
  const Appraisal serving = Hitting(4000, 2000);
  EXPECT_THAT(Against(serving, Hitting(4000, 1900)).doubts(), IsEmpty());
  EXPECT_THAT(Against(serving, Hitting(4000, 1800)).doubts(),
              ElementsAre(HasSubstr("45.0% of sample users")));
  EXPECT_THAT(Against(serving, Hitting(4000, 1800, {0, 1})).doubts(), IsEmpty());
  EXPECT_THAT(Against(serving, Hitting(4000, 1500, {0, 1})).doubts(), ElementsAre(HasSubstr("best 200")));
}

TEST(Judgement, ASmallSampleShowsALargeLossAndNoSmallOne) {
  EXPECT_THAT(Against(Hitting(100, 50), Hitting(100, 43)).doubts(), IsEmpty());
  EXPECT_THAT(Against(Hitting(100, 50), Hitting(100, 35)).doubts(), ElementsAre(HasSubstr("best 200")));
}

TEST(Judgement, ASampleThatWasCutShortIsADoubt) {
  const auto doubts = [](int earlier_users, int users, int holdout_users = 0) {
    pb::Manifest before;
    before.mutable_quality()->set_users(earlier_users);
    const Appraisals::OfOne both = {Hitting(users, users / 2), Hitting(holdout_users, holdout_users / 2)};
    return Judge({ExcerptPlan(kItems), both, both}, before).doubts();
  };
  EXPECT_THAT(doubts(4000, 8), ElementsAre(HasSubstr("only 8 ")));
  EXPECT_THAT(doubts(4000, 0), ElementsAre(HasSubstr("only 0 ")));
  EXPECT_THAT(doubts(4000, 8, 30), ElementsAre(HasSubstr("only 30 ")));
  EXPECT_THAT(doubts(4000, 8, 1000), IsEmpty());
  EXPECT_THAT(doubts(4000, 100), IsEmpty());
  EXPECT_THAT(doubts(10, 8), IsEmpty());
}

TEST(Judgement, BadLuckOnAnEarlierSmallSampleIsNoSignOfOwnTraffic) {
  pb::Manifest before;
  before.mutable_quality()->set_users(10);
  before.mutable_judgement()->set_hit_rate(0.4);
  Appraisal worse = Hitting(4000, 1800);
  std::ranges::replace(worse.ranks, 900, 300);
  EXPECT_THAT(Judge({ExcerptPlan(kItems), {worse}, {{Hitting(4000, 2500)}}}, before).doubts(),
              ElementsAre(HasSubstr("best 200")));
}

TEST(Judgement, OnlyAnAmpleHoldoutOverrulesTheSample) {
  const auto doubts = [](int sample_hits, const Appraisal& before, const Appraisal& after) {
    return Judge({ExcerptPlan(kItems), {Hitting(4000, sample_hits), after}, {{Hitting(4000, 2000), before}}},
                 {})
        .doubts_size();
  };
  EXPECT_EQ(doubts(1200, Hitting(30, 15), Hitting(30, 9)), 1);
  EXPECT_EQ(doubts(1200, Hitting(1000, 500), Hitting(1000, 510)), 0);
  EXPECT_EQ(doubts(1200, Hitting(1000, 0, {}), Hitting(1000, 510)), 1)
      << "the serving tower takes none of it";
  EXPECT_EQ(doubts(2100, Hitting(30, 15), Hitting(30, 14)), 0);
  EXPECT_EQ(doubts(2100, Hitting(30, 15), Hitting(30, 1)), 1);
}

TEST(Judgement, AnEarlierHoldoutDoesNotMakeTheSampleLookLikeOwnTraffic) {
  const Appraisal serving = Hitting(4000, 2500);
  const pb::Judgement before = Judge({ExcerptPlan(kItems), {serving, Hitting(4000, 2000)}}, {});
  Appraisal worse = Hitting(4000, 1800);
  std::ranges::replace(worse.ranks, 900, 300);
  EXPECT_THAT(Against(serving, worse, before).doubts(), ElementsAre(HasSubstr("best 200")));
}

TEST(Judgement, ViewsThatTheServingOneOfferedMaySlipALittle) {
  pb::Judgement before;
  before.set_hit_rate(0.6);
  Appraisal slipped = Hitting(4000, 3000);
  std::ranges::replace(slipped.ranks, 900, 300);
  EXPECT_THAT(Against(Hitting(4000, 4000), slipped, before).doubts(), IsEmpty());
  EXPECT_THAT(Against(Hitting(4000, 4000), Hitting(4000, 3000), before).doubts(),
              ElementsAre(HasSubstr("best 200")));
}

TEST(Judgement, AnEasierSampleExcusesNoModelThatIsWorseThanTheServingOneEverWas) {
  Appraisal worse = Hitting(4000, 900);
  std::ranges::replace(worse.ranks, 900, 300);
  pb::Judgement before;
  before.set_hit_rate(0.3);
  EXPECT_THAT(Against(Hitting(4000, 1400), worse, before).doubts(), ElementsAre(HasSubstr("best 200")));
}

TEST(Judgement, AnEarlierReleasesManifestTellsOwnTrafficByItsOwnFigures) {
  const Appraisal serving = Hitting(4000, 3600);
  Appraisal slipped = Hitting(4000, 2600);
  std::ranges::replace(slipped.ranks, 900, 300);
  const auto doubts = [&](const std::vector<uint32_t>& hits) {
    pb::Manifest before;
    before.mutable_index()->set_items(kItems);
    before.mutable_quality()->set_users(100);
    before.mutable_quality()->mutable_hits()->Add(hits.begin(), hits.end());
    return Judge({ExcerptPlan(kItems), {slipped}, {{serving}}}, before).doubts_size();
  };
  EXPECT_EQ(doubts({}), 1);
  EXPECT_EQ(doubts({99, 92, 50}), 1);
  EXPECT_EQ(doubts({99, 60, 50}), 0);
}

TEST(Judgement, AServingTowerThatTakesNoRequestIsNoYardstick) {
  EXPECT_FALSE(Against(Hitting(4000, 0, {}), Hitting(4000, 2000)).compared());
}

TEST(Judgement, ALargerCatalogGetsNoLongerAnswers) {
  Appraisal grown = Hitting(4000, 2000);
  grown.catalog.items *= 8;
  EXPECT_THAT(Against(Hitting(4000, 4000), grown).doubts(), ElementsAre(HasSubstr("best 200")));
}

TEST(Judgement, ASlowDeclineIsHeldOnce) {
  pb::Judgement last;
  int hits = 4000;
  int steps = 0;
  for (; last.doubts().empty() && steps < 20; ++steps) {
    const Appraisal serving = Hitting(4000, hits);
    hits = hits * 95 / 100;
    last = Against(serving, Hitting(4000, hits), last);
  }
  EXPECT_THAT(last.doubts(), ElementsAre(HasSubstr("in all")));
  EXPECT_EQ(steps, 7);
  EXPECT_THAT(Against(Hitting(4000, hits), Hitting(4000, hits), last).doubts(), IsEmpty());
}

TEST(Judgement, ViewsThatNeitherCatalogHasCompareNothing) {
  Appraisal blind = Hitting(4000, 0);
  std::ranges::fill(blind.ranks, INFINITY);
  const pb::Judgement judgement = Against(blind, blind);
  EXPECT_FALSE(judgement.compared());
  EXPECT_THAT(judgement.doubts(), ElementsAre(HasSubstr("in neither catalog")));
  EXPECT_THAT(Judge({ExcerptPlan(kItems), {blind}, {{blind}}}, {}, /*any_sample=*/true).doubts(), IsEmpty());
  EXPECT_THAT(Against(blind, Hitting(4000, 2000)).doubts(), IsEmpty());
}

TEST(Judgement, FewerHitsCastDoubtOnTheTowerAndLostItemsDoNot) {
  Appraisal worse = Hitting(4000, 1000);
  EXPECT_TRUE(Against(Hitting(4000, 2000), worse).doubts_tower());
  std::ranges::replace(worse.ranks, 900, INFINITY);
  const pb::Judgement lost = Against(Hitting(4000, 2000), worse);
  EXPECT_THAT(lost.doubts(), ElementsAre(HasSubstr("lacks the next view")));
  EXPECT_FALSE(lost.doubts_tower());
}

}  // namespace
}  // namespace genpin
