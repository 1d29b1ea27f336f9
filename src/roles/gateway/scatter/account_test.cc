#include "roles/gateway/scatter/account.h"

#include <gtest/gtest.h>

#include <array>
#include <cmath>

namespace genpin {
namespace {

using std::chrono::milliseconds;

std::array<int, 3> Turns(std::array<Account, 3>& copies, int frames) {
  std::array<int, 3> taken{};
  while (frames-- > 0) ++taken[Account::NextInTurn(std::array{copies.data(), &copies[1], &copies[2]})];
  return taken;
}

TEST(Account, CopiesTakeTurnsByTheirCores) {
  std::array<Account, 3> copies;
  for (int i = 0; i < 3; ++i) copies[i].SetCores(i + 1);
  const std::array taken = Turns(copies, 600);
  for (int i = 0; i < 3; ++i) EXPECT_NEAR(taken[i], 100 * (i + 1), 2);
}

TEST(Account, ACopyThatOwesMoreOrIsSlowerTakesFewer) {
  std::array<Account, 3> copies;
  for (int i = 0; i < 3; ++i) copies[0].Owe(Instant(milliseconds(i)));
  for (int i = 0; i < 200; ++i) copies[1].Observe(milliseconds(1414), milliseconds(2000));
  const std::array taken = Turns(copies, 600);
  EXPECT_NEAR(taken[0], 100, 2);
  EXPECT_NEAR(taken[1], 100, 2);
}

TEST(Account, SlownessIsForgotten) {
  std::array<Account, 3> copies;
  for (int i = 0; i < 200; ++i) copies[0].Observe(milliseconds(100), milliseconds(10));
  EXPECT_LE(Turns(copies, 600)[0], 3);
  for (int i = 0; i < 500; ++i) copies[0].Age();
  EXPECT_NEAR(Turns(copies, 600)[0], 200, 3);
}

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

// The first reader has a third of its speed. Latency grows steeply with load, and follows three rounds late.
TEST(Account, StretchesSettleWhereReadersTakeEquallyLongAndComeBack) {
  std::array<Account, 2> readers;
  const auto first_part = [&] {
    return readers[0].Stretch() / (readers[0].Stretch() + readers[1].Stretch());
  };
  const auto latency = [](double load) { return milliseconds(std::lround(100 / std::max(0.05, 1 - load))); };
  std::deque<double> parts(3, 0.5);
  for (int round = 0; round < 1000; ++round, parts.pop_front()) {
    const std::array took{latency(3 * parts.front()), latency(1 - parts.front())};
    for (const int i : {0, 1}) readers[i].Compare(took[i], (took[0] + took[1]) / 2);
    parts.push_back(first_part());
    if (round > 150) ASSERT_NEAR(first_part(), 0.25, 0.01) << round;
  }
  for (int i = 0; i < 500; ++i) readers[i % 2].Age();
  EXPECT_NEAR(first_part(), 0.5, 0.01);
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
