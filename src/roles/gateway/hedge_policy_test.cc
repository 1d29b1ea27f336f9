#include "roles/gateway/hedge_policy.h"

#include <gtest/gtest.h>

namespace genpin {
namespace {

using std::chrono::milliseconds;

TEST(HedgePolicy, TheDelayFollowsTheUsualLatencyAndIgnoresRareStragglers) {
  HedgePolicy policy;
  for (int i = 1; i <= 10'000; ++i) policy.ObserveReply(milliseconds(i % 100 == 0 ? 100 : 8));
  EXPECT_GT(policy.delay(), milliseconds(8));
  EXPECT_LT(policy.delay(), milliseconds(14));
}

TEST(HedgePolicy, HedgesStayWithinTheirShareWhenEveryFrameIsLate) {
  HedgePolicy policy;
  int hedges = 0;
  for (int i = 0; i < 100'000; ++i) {
    policy.EarnFromFrame();
    hedges += policy.TakeHedge() ? 1 : 0;
  }
  EXPECT_NEAR(hedges, 8000, 10);
}

}  // namespace
}  // namespace genpin
