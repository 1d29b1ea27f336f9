#include "rollout/record/store/recoveries.h"

#include <gtest/gtest.h>

namespace genpin {
namespace {

TEST(SharedPosition, EndsWhereALaterRecoveryFoundTheLog) {
  const std::vector<PastRecovery> recoveries = {{10, "aa"}, {20, "bb"}};
  EXPECT_EQ(SharedPosition({}, "", 30), 30);
  EXPECT_EQ(SharedPosition(recoveries, "", 5), 5);
  EXPECT_EQ(SharedPosition(recoveries, "", 30), 10);
  EXPECT_EQ(SharedPosition(recoveries, "aa", 30), 20);
  EXPECT_EQ(SharedPosition(recoveries, "bb", 30), 30);
  EXPECT_EQ(SharedPosition(recoveries, "cc", 30), 0);
}

}  // namespace
}  // namespace genpin
