#include "roles/gateway/request/workers.h"

#include <gtest/gtest.h>

#include <thread>

#include "absl/synchronization/notification.h"
#include "roles/gateway/api/test_gateway.h"

namespace genpin {
namespace {

TEST(Workers, CostlyTasksTakeEveryIdleCoreAndLeaveAThreadForTheOthers) {
  absl::Notification released;
  std::atomic<int> costly = 0;
  std::atomic<int> served = 0;
  Workers workers("test", 2);
  for (int i = 0; i < 3; ++i)
    workers.Post(Priority::kCostly, [&] { ++costly, released.WaitForNotification(); });
  EXPECT_TRUE(Eventually([&] { return costly == 2; }));
  EXPECT_EQ(workers.RestFor(Priority::kCostly), 0);
  workers.Post(Priority::kOrdinary, [&] { ++served; });
  workers.PostShort(Priority::kCostly, [&] { ++served; });
  EXPECT_TRUE(Eventually([&] { return served == 2; }));
  EXPECT_EQ(costly, 2);
  released.Notify();
  EXPECT_TRUE(Eventually([&] { return costly == 3; }));
}

TEST(Workers, WhatHasBegunIsFinishedBeforeMoreBegins) {
  std::string order;
  std::atomic<bool> done = false;
  Workers workers("test", 1);
  workers.Post(Priority::kOrdinary, [&] {
    workers.Post(Priority::kOrdinary, [&] { order += "begin", done = true; });
    workers.PostShort(Priority::kOrdinary, [&] { order += "finish,"; });
  });
  ASSERT_TRUE(Eventually([&] { return done.load(); }));
  EXPECT_EQ(order, "finish,begin");
}

TEST(Workers, CostlyTasksRestWhileOrdinaryOnesNeedTheCores) {
  Workers workers("test", 1);
  EXPECT_TRUE(Eventually([&] {
    workers.Post(Priority::kOrdinary, [] { std::this_thread::sleep_for(std::chrono::milliseconds(20)); });
    return workers.RestFor(Priority::kCostly) > 1;
  }));
  EXPECT_EQ(workers.RestFor(Priority::kOrdinary), 0);
}

TEST(Workers, CostlyTasksRestWhileThePortsAndLanesNeedTheCores) {
  Workers workers("test", 1, /*all=*/true);
  const std::jthread lane([](const std::stop_token& stop) {
    while (!stop.stop_requested()) continue;
  });
  EXPECT_TRUE(Eventually([&] {
    workers.Post(Priority::kCostly, [] {});
    return workers.RestFor(Priority::kCostly) > 0.05;
  }));
}

TEST(Workers, ACostlyTaskHardlyRestsWhileAWholeCoreIsLeft) {
  for (int hundredths = 34; hundredths < 400; ++hundredths) {
    const double cores = hundredths / 100.;
    const Workers::Pace pace = Workers::Pace::Within(cores);
    const double speed = 1 / (1 + pace.rest);
    EXPECT_GT(speed, std::min(cores, 0.75) - 1e-9) << cores;
    const double taken = static_cast<double>(pace.tasks) * speed;
    EXPECT_LT(taken, cores + 1e-9);
    EXPECT_GT(taken, cores - 0.5);
  }
}

}  // namespace
}  // namespace genpin
