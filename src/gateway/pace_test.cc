#include "gateway/pace.h"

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

}  // namespace
}  // namespace genpin
