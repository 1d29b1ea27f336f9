#include "roles/gateway/scatter/account.h"

#include <gtest/gtest.h>

namespace genpin {
namespace {

using std::chrono::milliseconds;

TEST(Account, ALostReplyIsNotHeldAgainstACopyThatHasGoneOn) {
  Account copy;
  for (int i = 1; i <= 3; ++i) copy.Owe(Instant(milliseconds(i)));
  EXPECT_EQ(copy.Lag(Instant(milliseconds(10))), milliseconds(9));
  copy.Settle(Instant(milliseconds(2)), Instant(milliseconds(9)));
  EXPECT_EQ(copy.Lag(Instant(milliseconds(10))), milliseconds(7));
  copy.Settle(Instant(milliseconds(3)), Instant(milliseconds(9)));
  EXPECT_EQ(copy.Lag(Instant(milliseconds(10))), Duration());
}

TEST(Account, ACopyThatGoesOnAnsweringGetsMoreTimeButNotForAFrameThatItHasPassed) {
  const auto at = [](int ms) { return Instant(milliseconds(ms)); };
  constexpr Duration kPatience = milliseconds(10);
  Account copy;
  for (int i = 1; i <= 5; ++i) copy.Owe(at(i));
  EXPECT_EQ(copy.OverdueUnlessBusy(at(3), kPatience), at(13));
  EXPECT_EQ(copy.Standstill(at(12), kPatience), milliseconds(1));
  copy.Settle(at(1), at(12));
  EXPECT_EQ(copy.OverdueUnlessBusy(at(3), kPatience), at(22));
  EXPECT_EQ(copy.Standstill(at(21), kPatience), Duration());
  copy.Settle(at(2), at(100));
  EXPECT_EQ(copy.OverdueUnlessBusy(at(3), kPatience), at(33));
  copy.Settle(at(4), at(101));
  EXPECT_EQ(copy.OverdueUnlessBusy(at(3), kPatience), at(13));
}

TEST(Account, HedgesAreThreeTenthsOfTheFrames) {
  Account copy;
  int hedges = 0;
  for (int i = 0; i < 10'000; ++i) {
    copy.EarnHedge();
    for (; copy.CanTakeHedge(); ++hedges) copy.TakeHedge();
  }
  EXPECT_NEAR(hedges, 3000, 10);
}

TEST(Patience, FollowsTheUsualFrameAndNotTheStragglers) {
  Patience patience;
  for (int i = 0; i < 2000; ++i) patience.Observe(milliseconds(i % 5 == 0 ? 1000 : 8));
  EXPECT_GT(*patience, milliseconds(9));
  EXPECT_LT(*patience, milliseconds(16));
}

TEST(Patience, AHedgeWaitsLongerWhileMostFramesQueueButNotForOneSlowCopy) {
  using std::chrono::milliseconds;
  const auto extra = [](int queueing_of_three) {
    Patience patience;
    for (int i = 0; i < 3000; ++i)
      patience.Observe(milliseconds(12), milliseconds(i % 3 < queueing_of_three ? 4 : 0));
    return patience.BeforeHedge() - *patience;
  };
  EXPECT_EQ(extra(3), milliseconds(8));
  EXPECT_LT(extra(1), milliseconds(1));
}

}  // namespace
}  // namespace genpin
