#include "roles/gateway/admission.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

namespace genpin {
namespace {

using std::chrono::milliseconds;

// A first-in, first-out server on a simulated clock, in steps of a millisecond.
class Cluster {
 public:
  struct Counts {
    int refused = 0;
    int within_40_ms = 0;
    Duration slowest{};
  };

  explicit Cluster(Duration least_latency) : least_latency_(least_latency) {}

  Counts Run(int steps, int offered, int capacity) {
    Counts counts;
    for (int step = 0; step < steps; ++step) {
      now_ += milliseconds(1);
      for (int i = 0; i < offered; ++i) {
        admission_.Admit(1, now_) ? queue_.push_back(now_) : void(++counts.refused);
      }
      for (int i = 0; i < capacity && !queue_.empty() && now_ - queue_.front() >= least_latency_; ++i) {
        admission_.Finish({.work = 1, .timed = 1, .total_latency = now_ - queue_.front()}, now_);
        counts.within_40_ms += now_ - queue_.front() <= milliseconds(40) ? 1 : 0;
        counts.slowest = std::max(counts.slowest, now_ - queue_.front());
        queue_.pop_front();
      }
    }
    return counts;
  }

  size_t in_flight() const { return queue_.size(); }

 private:
  Duration least_latency_;
  Admission admission_;
  Instant now_{std::chrono::hours(1)};
  std::deque<Instant> queue_;
};

TEST(Admission, AStallIsAbsorbedWithoutRefusals) {
  Cluster cluster(milliseconds(15));
  EXPECT_EQ(cluster.Run(1000, 70, 100).refused, 0);
  EXPECT_EQ(cluster.Run(200, 70, 0).refused, 0);
  EXPECT_EQ(cluster.Run(2000, 70, 100).refused, 0);
}

TEST(Admission, AMomentAtATenthOfCapacityIsAbsorbedToo) {
  Cluster cluster(milliseconds(15));
  cluster.Run(5000, 70, 100);
  EXPECT_EQ(cluster.Run(150, 70, 10).refused, 0);
  EXPECT_EQ(cluster.Run(2000, 70, 100).refused, 0);
}

TEST(Admission, OneLargeBatchIsAdmittedWhole) {
  EXPECT_EQ(Cluster(milliseconds(15)).Run(1, 20'000, 10).refused, 0);
}

TEST(Admission, KeepsGoodputUnderThreefoldOverloadAndRecovers) {
  Cluster cluster(milliseconds(15));
  cluster.Run(1000, 70, 100);
  EXPECT_GT(cluster.Run(30'000, 300, 100).within_40_ms, 0.9 * 30'000 * 100);
  cluster.Run(1000, 70, 100);
  const Cluster::Counts after = cluster.Run(5000, 70, 100);
  EXPECT_EQ(after.refused, 0);
  EXPECT_EQ(after.within_40_ms, 5000 * 70);
}

TEST(Admission, StopsRefusingWhenSlownessIsNotLoad) {
  Cluster cluster(milliseconds(150));
  cluster.Run(10'000, 20, 100);
  EXPECT_EQ(cluster.Run(10'000, 20, 100).refused, 0);
}

TEST(Admission, ASuddenOverloadIsRefusedBeforeShardsWouldBeGivenUp) {
  for (const int offered : {120, 300, 500}) {
    Cluster cluster(milliseconds(15));
    cluster.Run(1000, 70, 100);
    EXPECT_LT(cluster.Run(3000, offered, 100).slowest, milliseconds(500)) << offered;
  }
}

TEST(Admission, StopsRefusingNearCapacityWhereLatencyIsOverTheTarget) {
  for (const int least_latency : {15, 26, 35, 45}) {
    Cluster cluster{milliseconds(least_latency)};
    cluster.Run(20'000, 90, 100);
    EXPECT_GT(cluster.Run(1000, 90, 40).refused, 0);
    cluster.Run(2000, 90, 100);
    EXPECT_EQ(cluster.Run(5000, 90, 100).refused, 0) << least_latency;
  }
}

TEST(Admission, KeepsMostGoodputUnderASlightOverload) {
  Cluster cluster(milliseconds(15));
  cluster.Run(1000, 70, 100);
  EXPECT_GT(cluster.Run(60'000, 115, 100).within_40_ms, 0.8 * 60'000 * 100);
}

TEST(Admission, RefusesWhenEveryRequestRunsOutOfTime) {
  Admission admission;
  Instant now{std::chrono::hours(1)};
  ASSERT_TRUE(admission.Admit(5000, now));
  int steps = 0;
  for (; steps < 1000 && admission.Admit(100, now += milliseconds(1)); ++steps) {
    admission.Finish({.work = 100, .overdue = 100}, now);
  }
  EXPECT_LT(steps, 1000);
}

TEST(Admission, TheQueueBehindASilentShardIsNotOverload) {
  Admission admission;
  Instant now{std::chrono::hours(1)};
  // Requests with short deadlines run out of time, and the rest pile up.
  for (int step = 0; step < 1000; ++step) {
    now += milliseconds(1);
    const bool known_silent = step >= 300;
    admission.Finish({.stalled = known_silent}, now);
    if (admission.Admit(10, now)) {
      admission.Finish({.work = 1, .overdue = 1}, now);
    } else {
      ASSERT_FALSE(known_silent) << step;
      admission.Finish({.overdue = 1}, now);
    }
  }
}

TEST(Admission, WorkInFlightIsBoundedWhenNothingFinishes) {
  Cluster cluster(milliseconds(15));
  cluster.Run(1000, 300, 0);
  EXPECT_EQ(cluster.in_flight(), Admission::kMostWork);
}

}  // namespace
}  // namespace genpin
