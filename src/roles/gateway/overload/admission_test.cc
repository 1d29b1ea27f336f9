#include "roles/gateway/overload/admission.h"

#include <gtest/gtest.h>

#include <deque>
#include <vector>

namespace genpin {
namespace {

using std::chrono::milliseconds;

// Gateways before one first-in, first-out server, in steps of a millisecond. Rates are for a millisecond too.
class Cluster {
 public:
  struct Counts {
    int offered = 0;
    int refused = 0;
    int within_40_ms = 0;
    int slowest = 0;
  };

  // Gateway i is offered i + 1 shares of the load.
  explicit Cluster(int least_latency = 18, size_t gateways = 1)
      : least_latency(least_latency), gateways_(gateways) {}

  Counts Run(int steps, int offered, int capacity) {
    for (Gateway& gateway : gateways_) gateway.counts = {};
    const size_t shares = gateways_.size() * (gateways_.size() + 1) / 2;
    for (int step = 0; step < steps; ++step, ++now_) {
      for (size_t turn = 0; turn < gateways_.size(); ++turn) {
        const size_t i = (now_ + turn) % gateways_.size();
        Offer(gateways_[i], static_cast<int>(offered * (i + 1) / shares));
      }
      for (int i = 0; now_ % period == 0 && i < capacity && !queue_.empty(); ++i, queue_.pop_front()) {
        queue_.front().served = now_;
        leaving_.push_back(queue_.front());
      }
      for (; !leaving_.empty() && leaving_.front().served + least_latency <= now_; leaving_.pop_front())
        Finish(leaving_.front());
    }
    Counts all;
    for (const Gateway& gateway : gateways_) {
      all.refused += gateway.counts.refused;
      all.within_40_ms += gateway.counts.within_40_ms;
      all.slowest = std::max(all.slowest, gateway.counts.slowest);
    }
    return all;
  }

  double RefusedShare(size_t i) const {
    return 1. * gateways_[i].counts.refused / gateways_[i].counts.offered;
  }

  int least_latency;
  bool stalled = false;
  double seconds_for_work = 0;
  int period = 1;  // The server works in one step of so many.

 private:
  struct Gateway {
    Admission admission;
    std::vector<int> waiting;
    Counts counts;
  };
  struct Request {
    Gateway* gateway;
    int arrived;
    int started;
    int served = 0;
  };

  void Offer(Gateway& gateway, int requests) {
    auto& [admission, waiting, counts] = gateway;
    counts.offered += requests;
    for (int i = 0; i < requests; ++i)
      admission.Admit(1, {}) ? waiting.push_back(now_) : void(++counts.refused);
    for (; !waiting.empty() && (admission.HasRoom() || admission.overloaded()); waiting.pop_back()) {
      admission.Start(1);
      queue_.push_back({&gateway, waiting.back(), now_});
    }
    if (milliseconds(now_) % Admission::kStep != Duration::zero()) return;
    admission.Step({.waiting = !waiting.empty(), .stalled = stalled, .seconds_for_work = seconds_for_work});
    if (!admission.overloaded()) return;
    admission.Drop(waiting.size());
    counts.refused += static_cast<int>(std::exchange(waiting, {}).size());
  }

  void Finish(const Request& request) const {
    auto& [admission, waiting, counts] = *request.gateway;
    admission.Observe(milliseconds(request.served - request.started));
    admission.Finish(1);
    counts.within_40_ms += now_ - request.arrived <= 40 ? 1 : 0;
    counts.slowest = std::max(counts.slowest, now_ - request.arrived);
  }

  int now_ = 0;
  std::vector<Gateway> gateways_;
  std::deque<Request> queue_;
  std::deque<Request> leaving_;
};

// One gateway before a replica whose pass takes 60 ms, and as long again for each 32 queries in it. So passes
// of 128 answer 427 requests a second.
class LongPasses : public testing::Test {
 protected:
  struct Rates {
    double answered = 0;
    double refused = 0;
  };

  Rates Run(int seconds, int each_second) {
    Rates rates;
    for (const int end = now_ + (1000 * seconds); now_ < end; ++now_) {
      for (due_ += each_second; due_ >= 1000; due_ -= 1000) rates.refused += admission_.Admit(1, {}) ? 0 : 1;
      for (; admission_.held() > 0 && admission_.HasRoom(); admission_.Start(1))
        scanned_.push_back({now_, turns_});
      rates.answered += Scan();
      if (now_ % 10 != 0) continue;
      admission_.Step({.waiting = admission_.held() > 0});
      if (!admission_.overloaded()) continue;
      rates.refused += static_cast<double>(admission_.held());
      admission_.Drop(admission_.held());
    }
    return {rates.answered / seconds, rates.refused / seconds};
  }

 private:
  int Scan() {
    const auto queries = std::ssize(scanned_);
    turns_ += 1 / (60 * (1 + (static_cast<double>(queries) / 32)));
    int answered = 0;
    for (; !scanned_.empty() && scanned_.front().second + 1 <= turns_; scanned_.pop_front(), ++answered) {
      const Duration took = milliseconds(now_ - scanned_.front().first);
      admission_.Observe(took * queries / (queries + 32), false, took);
      admission_.Finish(1);
    }
    return answered;
  }

  Admission admission_;
  int now_ = 0;
  int due_ = 0;  // thousandths of a request
  double turns_ = 0;
  std::deque<std::pair<int, double>> scanned_;  // when each joined, by the clock and by the turns
};

TEST_F(LongPasses, NothingIsRefusedThatFullerPassesWouldAnswer) {
  Run(1, 10);  // Without a quiet moment, it takes some seconds of refusals to learn what an empty pass takes.
  EXPECT_EQ(Run(60, 390).refused, 0);
}

TEST_F(LongPasses, AnOverloadFillsThemAndPasses) {
  Run(5, 1300);
  EXPECT_GT(Run(30, 1300).answered, 400);
  Run(2, 300);
  EXPECT_EQ(Run(30, 300).refused, 0);
}

TEST(Admission, AStepFromIdleIsNotRefused) {
  Cluster cluster;
  cluster.Run(1000, 0, 200);
  EXPECT_EQ(cluster.Run(2000, 160, 200).refused, 0);
}

TEST(Admission, AHiccupLeavesTheWindowAlone) {
  Admission admission;
  const double before = admission.window();
  admission.Admit(400, {});
  admission.Start(400);
  for (int step = 0; step < 4; ++step) {
    admission.Observe(milliseconds(50));
    admission.Step({});
  }
  EXPECT_EQ(admission.window(), before);
}

TEST(Admission, AStallIsAbsorbedWithoutRefusals) {
  Cluster cluster;
  EXPECT_EQ(cluster.Run(1000, 70, 100).refused, 0);
  EXPECT_EQ(cluster.Run(200, 70, 0).refused, 0);
  EXPECT_EQ(cluster.Run(2000, 70, 100).refused, 0);
}

TEST(Admission, AHostThatStealsTimeAtHighLoadCausesNoRefusal) {
  for (const int capacity : {10, 100}) {
    Cluster cluster;
    for (int stall = 0; stall < 60; ++stall) {
      EXPECT_EQ(cluster.Run(400, capacity * 9 / 10, capacity).refused, 0);
      EXPECT_EQ(cluster.Run(10 + (stall % 21), capacity * 9 / 10, 0).refused, 0);
    }
  }
}

TEST(Admission, CostlyWorkTakesNoRoomFromTheRestAndMakesWayFirst) {
  Admission admission;
  const auto run = [&](Duration ordinary, Duration costly) {
    for (int step = 0; step < 300; ++step) {
      admission.Finish(admission.costly().in_flight, true);
      while (admission.HasRoom({.costly = true}) && admission.Admit(1, {}, {.costly = true}))
        admission.Start(1, true);
      admission.Observe(ordinary);
      admission.Observe(costly, true);
      admission.Step({.most_in_flight = 6000});
      ASSERT_TRUE(admission.HasRoom());
      ASSERT_GE(admission.window(), Admission::kIdleWindow);
    }
  };
  for (const auto& [ordinary, costly] : {std::pair(8, 0), {0, 40}}) {
    run({}, {});
    EXPECT_EQ(admission.costly().in_flight, 2000);
    run(milliseconds(ordinary), milliseconds(costly));
    EXPECT_EQ(admission.costly().in_flight, Admission::kLeastCostlyPart);
  }
}

TEST(Admission, AnOverloadOfCostlyWorkEndsThoughSomeStillArrivesTogether) {
  Admission admission;
  const auto run = [&](int arrivals, int in_steps) {
    for (int step = 0; step < 200; ++step) {
      for (int i = 0; step % in_steps == 0 && i < arrivals; ++i) {
        if (admission.Admit(40, {}, {.costly = true}) && admission.HasRoom({.costly = true}))
          admission.Start(40, true);
      }
      admission.Finish(std::min<size_t>(admission.in_flight(), 40), true);
      if (admission.held() > 0) admission.Start(40, true);
      admission.Step({.waiting = admission.held() > 0});
      if (admission.overloaded() && admission.held() > 1000) admission.Drop(admission.held(), true);
    }
  };
  run(10, 1);
  EXPECT_TRUE(admission.overloaded());
  run(4, 10);
  EXPECT_FALSE(admission.overloaded());
}

TEST(Admission, AMomentAtATenthOfCapacityIsAbsorbedToo) {
  Cluster cluster;
  cluster.Run(5000, 70, 100);
  EXPECT_EQ(cluster.Run(150, 70, 10).refused, 0);
  EXPECT_EQ(cluster.Run(2000, 70, 100).refused, 0);
}

TEST(Admission, OneLargeBatchIsAnsweredWholeAndDelaysNobodyElse) {
  Cluster cluster;
  EXPECT_EQ(cluster.Run(1, 20'000, 50).refused, 0);
  cluster.Run(100, 20, 50);
  const Cluster::Counts after = cluster.Run(2000, 20, 50);
  EXPECT_EQ(after.refused, 0);
  EXPECT_GT(after.within_40_ms, 0.98 * 2000 * 20);
}

TEST(Admission, KeepsGoodputUnderAnyOverloadAndRecovers) {
  for (const int capacity : {4, 100}) {
    for (const double times : {1.25, 3., 10.}) {
      SCOPED_TRACE(testing::Message() << times << " times " << capacity);
      Cluster cluster;
      const int usual = capacity * 3 / 4;
      cluster.Run(1000, usual, capacity);
      const Cluster::Counts during = cluster.Run(20'000, static_cast<int>(times * capacity), capacity);
      EXPECT_GT(during.within_40_ms, 0.9 * 20'000 * capacity);
      EXPECT_LT(during.slowest, 1000);
      cluster.Run(500, usual, capacity);
      const Cluster::Counts after = cluster.Run(5000, usual, capacity);
      EXPECT_EQ(after.refused, 0);
      EXPECT_EQ(after.within_40_ms, 5000 * usual);
    }
  }
}

TEST(Admission, KeepsGoodputWhenAnOverloadedClusterLosesMostOfItsSpeed) {
  for (const int gateways : {1, 3}) {
    Cluster cluster(18, gateways);
    cluster.Run(2000, 12 * gateways, 4 * gateways);
    EXPECT_GT(cluster.Run(20'000, 12 * gateways, gateways).within_40_ms, 0.9 * 20'000 * gateways);
    cluster.Run(500, 2 * gateways, 4 * gateways);
    EXPECT_EQ(cluster.Run(2000, 2 * gateways, 4 * gateways).refused, 0);
  }
}

TEST(Admission, KeepsGoodputBehindASlowTower) {
  Cluster cluster(/*least_latency=*/8);
  cluster.period = 3;
  cluster.seconds_for_work = 3e-3;
  EXPECT_GT(cluster.Run(30'000, 1, 1).within_40_ms, 0.9 * 10'000);
}

// A smaller window would not shorten that wait, and would answer fewer.
TEST(Admission, AFloodThatWaitsInThePortsLeavesQuickWorkItsWindow) {
  Admission admission;
  for (int step = 0; step < 300; ++step) {
    for (int i = 0; i < 2000; ++i) {
      if (admission.Admit(1, milliseconds(30))) admission.HasRoom() ? admission.Start(1) : admission.Drop(1);
    }
    admission.Step({.waiting = true});
    admission.Finish(admission.in_flight());
  }
  EXPECT_TRUE(admission.overloaded());
  EXPECT_EQ(admission.window(), Admission::kLeastWindow);
}

TEST(Admission, KeepsMostGoodputUnderASlightOverload) {
  Cluster cluster;
  cluster.Run(1000, 70, 100);
  EXPECT_GT(cluster.Run(60'000, 115, 100).within_40_ms, 0.8 * 60'000 * 100);
}

TEST(Admission, ASuddenOverloadHoldsNoRequestForLong) {
  for (const int offered : {120, 300, 500}) {
    Cluster cluster;
    cluster.Run(1000, 70, 100);
    EXPECT_LT(cluster.Run(3000, offered, 100).slowest, 500) << offered;
  }
}

TEST(Admission, GatewaysShedAlike) {
  Cluster cluster(18, 3);
  cluster.Run(3000, 600, 200);
  EXPECT_GT(cluster.Run(5000, 600, 200).within_40_ms, 0.95 * 5000 * 200);
  for (size_t gateway = 0; gateway < 3; ++gateway) EXPECT_NEAR(cluster.RefusedShare(gateway), 2. / 3, 0.05);
}

// As with a slow tower, or a distant zone.
TEST(Admission, StopsRefusingWhenSlownessIsNotLoad) {
  Cluster cluster;
  cluster.Run(1000, 70, 100);
  cluster.least_latency = 150;
  cluster.Run(2000, 70, 100);
  EXPECT_EQ(cluster.Run(5000, 70, 100).refused, 0);
}

TEST(Admission, TheQueueBehindASilentShardIsNotOverload) {
  Cluster cluster;
  cluster.Run(1000, 70, 100);
  cluster.least_latency = 600;
  EXPECT_EQ(cluster.Run(100, 70, 100).refused, 0);
  cluster.stalled = true;
  EXPECT_EQ(cluster.Run(2000, 70, 100).refused, 0);
}

TEST(Admission, StopsRefusingNearCapacityWhateverTheLatency) {
  for (const int least_latency : {15, 26, 35, 45}) {
    Cluster cluster(least_latency);
    EXPECT_EQ(cluster.Run(20'000, 90, 100).refused, 0);
    EXPECT_GT(cluster.Run(1000, 90, 40).refused, 0);
    cluster.Run(2000, 90, 100);
    EXPECT_EQ(cluster.Run(5000, 90, 100).refused, 0) << least_latency;
  }
}

TEST(Admission, TheWindowDoesNotGrowWhileNothingFinishes) {
  Cluster cluster;
  cluster.Run(1000, 1, 100);
  EXPECT_GT(cluster.Run(1000, 30, 0).refused, 28'000);
}

TEST(Admission, WorkIsBoundedBehindASilentShard) {
  Cluster cluster;
  cluster.stalled = true;
  EXPECT_GE(cluster.Run(1000, 300, 0).refused, 300'000 - static_cast<int>(Admission::kMostWork));
}

TEST(Admission, ASilentShardWidensTheWindowOnlyAsFarAsThereIsMemory) {
  Admission admission;
  size_t in_flight = 0;
  for (int step = 0; step < 100; ++step) {
    admission.Step({.waiting = true, .stalled = true, .most_in_flight = 3000});
    for (; admission.HasRoom() && admission.Admit(1, {}); ++in_flight) admission.Start(1);
  }
  EXPECT_EQ(in_flight, 3000);
}

}  // namespace
}  // namespace genpin
