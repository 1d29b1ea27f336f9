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

int SpendAll(HedgeBudget& budget) {
  int hedges = 0;
  for (; budget.Allows(); ++hedges) budget.Spend();
  return hedges;
}

TEST(HedgeBudget, AllowsAQuarterOfTheFramesAndNoneWhileHalfAreLate) {
  const auto hedges = [](int late_of_ten) {
    HedgeBudget budget;
    int sum = 0;
    for (int i = 0; i < 10'000; ++i) {
      budget.Sent();
      budget.Replied(/*in_time=*/i * 7 % 10 >= late_of_ten);
      sum += SpendAll(budget);
    }
    return sum;
  };
  EXPECT_NEAR(hedges(0), 2500, 10);
  EXPECT_GT(hedges(1), 1900);
  EXPECT_LT(hedges(5), 10);
}

TEST(HedgeBudget, SavesUpOnlyAPartOfWhatIsInFlight) {
  for (const auto& [in_flight, saved] : {std::pair(0, 4), std::pair(3, 5), std::pair(20, 12)}) {
    HedgeBudget budget;
    for (int i = 0; i < in_flight; ++i) budget.Sent();
    for (int i = 0; i < 1000; ++i) budget.Sent(), budget.Replied(/*in_time=*/true);
    EXPECT_EQ(SpendAll(budget), saved);
  }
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
