#include "roles/gateway/overload/standing_delay.h"

#include <gtest/gtest.h>

namespace genpin {
namespace {

using std::chrono::milliseconds;

TEST(StandingDelay, WaitsThatSpareSomeRoundsAreNoQueueAtAnyRate) {
  for (const Duration between : {Duration(std::chrono::microseconds(100)), Duration(milliseconds(50))}) {
    StandingDelay delay;
    for (int round = 0; round < 1000; ++round) {
      EXPECT_EQ(delay.Observe(milliseconds(round % 4 == 0 ? 1 : 30), Instant() + (round * between)),
                milliseconds(1));
    }
  }
}

TEST(StandingDelay, AQueueShowsWithinTwoPeriodsAndItsEndAtOnce) {
  StandingDelay delay;
  Instant now;
  const auto rounds = [&](int count, int waited_ms) {
    Duration queue{};
    for (int round = 0; round < count; ++round)
      queue = delay.Observe(milliseconds(waited_ms), now += milliseconds(1));
    return queue;
  };
  rounds(95, 0);
  EXPECT_EQ(rounds(21, 12), milliseconds(12));
  EXPECT_EQ(rounds(1, 2), milliseconds(2));
}

}  // namespace
}  // namespace genpin
