#include "roles/gateway/pace.h"

#include <gtest/gtest.h>

namespace genpin {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

class PaceTest : public testing::Test {
 protected:
  void Arrive(int requests, Duration gap) {
    for (int i = 0; i < requests; ++i) pace_.Count(1, now_ += gap);
  }

  Duration TickAfterScans(Duration scan, bool crowded) {
    for (int i = 0; i < 500; ++i) pace_.ObserveScan(scan, crowded);
    return pace_.tick();
  }

  Pace pace_;
  Instant now_{std::chrono::hours(1)};
};

TEST_F(PaceTest, LightTrafficNeverWaits) {
  Arrive(100, milliseconds(10));
  EXPECT_EQ(pace_.UntilNextTick(), Duration::zero());
}

TEST_F(PaceTest, ASuddenLoadIsBatchedAfterAFewRequests) {
  Arrive(20, microseconds(50));
  EXPECT_EQ(pace_.tick(), Pace::kLongestTick);
}

TEST_F(PaceTest, AShortGapKeepsTheTickAndALongOneEndsIt) {
  Arrive(1000, microseconds(50));
  Arrive(1, milliseconds(30));
  EXPECT_EQ(pace_.tick(), Pace::kLongestTick);
  Arrive(1, milliseconds(10'000));
  EXPECT_EQ(pace_.tick(), Duration::zero());
}

TEST_F(PaceTest, TheLastGroupOfATickClosesInTimeToBePlanned) {
  Arrive(20, microseconds(50));
  for (int i = 0; i < 1000; ++i) pace_.ObservePlanning(milliseconds(2));
  EXPECT_EQ(pace_.Linger(milliseconds(7)), Pace::kLongestTick / 3);
  EXPECT_NEAR(pace_.Linger(milliseconds(3)) / microseconds(1), 1000, 50);
  EXPECT_EQ(pace_.Linger(milliseconds(1)), Pace::kLongestTick / 3);
}

TEST_F(PaceTest, LongScansHalveTheTickUntilTheyAreShort) {
  Arrive(20, microseconds(50));
  EXPECT_EQ(TickAfterScans(milliseconds(5), false), Pace::kLongestTick);
  EXPECT_EQ(TickAfterScans(milliseconds(10), false), Pace::kLongestTick / 2);
  EXPECT_EQ(TickAfterScans(milliseconds(5), false), Pace::kLongestTick / 2);
  EXPECT_TRUE(pace_.on_beat());
  EXPECT_EQ(TickAfterScans(milliseconds(1), false), Pace::kLongestTick);
}

TEST_F(PaceTest, OneOfManyGatewaysHalvesTheTickWhileScansAreCheap) {
  Arrive(20, microseconds(50));
  EXPECT_EQ(TickAfterScans(milliseconds(1), true), Pace::kLongestTick / 2);
  EXPECT_EQ(TickAfterScans(milliseconds(5), true), Pace::kLongestTick);
}

}  // namespace
}  // namespace genpin
