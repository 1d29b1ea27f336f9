#include "roles/gateway/workers.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "absl/synchronization/notification.h"
#include "absl/time/clock.h"

namespace genpin {
namespace {

// A known issue: a run of the tower is never interrupted, and costly ones may hold every worker.
TEST(Workers, CostlyTasksLeaveAThreadForOrdinaryOnes) {
  absl::Notification released;
  absl::Notification served;
  std::atomic<int> running = 0;
  Workers workers("test", 2);
  for (int i = 0; i < 2; ++i)
    workers.Post(Priority::kCostly, [&] { ++running, released.WaitForNotification(); });
  for (const absl::Time limit = absl::Now() + absl::Seconds(30); running < 2 && absl::Now() < limit;)
    std::this_thread::yield();
  workers.Post(Priority::kOrdinary, [&] { served.Notify(); });
  const bool in_time = served.WaitForNotificationWithTimeout(absl::Seconds(1));
  released.Notify();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(in_time), "in_time");
}

}  // namespace
}  // namespace genpin
