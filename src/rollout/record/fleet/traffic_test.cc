#include "rollout/record/fleet/traffic.h"

#include <gtest/gtest.h>

namespace genpin {
namespace {

const absl::Time kNoon = absl::UnixEpoch() + absl::Hours(1000);

pb::Traffic At(double rate, double p99_ms = 10) {
  pb::Traffic traffic;
  traffic.set_requests_per_second(rate);
  traffic.set_p99_ms(p99_ms);
  return traffic;
}

TEST(Traffic, ThePeakOutlastsTheNightAndNotTheNextDay) {
  pb::TrafficPeaks peaks;
  NoteTraffic(At(1000), kNoon, peaks);
  for (int hour = 1; hour <= 30; ++hour) {
    NoteTraffic(At(50), kNoon + absl::Hours(hour), peaks);
    EXPECT_EQ(PeakOf(peaks, kNoon + absl::Hours(hour)).requests_per_second(), hour <= 24 ? 1000 : 50);
  }
  EXPECT_EQ(peaks.hours_size(), 25);
}

TEST(Traffic, SteadyTrafficChangesNothingAndASlowSecondIsForgotten) {
  pb::TrafficPeaks peaks;
  EXPECT_TRUE(NoteTraffic(At(1000, 300), kNoon, peaks));
  EXPECT_FALSE(NoteTraffic(At(100, 2), kNoon, peaks));
  EXPECT_TRUE(NoteTraffic(At(990, 12), kNoon, peaks));
  EXPECT_FALSE(NoteTraffic(At(1020, 11), kNoon, peaks));
  EXPECT_EQ(PeakOf(peaks, kNoon).p99_ms(), 12);
}

TEST(Traffic, RefusedRequestsDoNotCount) {
  pb::NodeStatus gateway;
  gateway.set_requests_per_second(60);
  gateway.add_refusals()->set_per_second(40);
  EXPECT_EQ(TrafficOf({&gateway, &gateway}).requests_per_second(), 120);
}

TEST(Traffic, AClusterAnswersWellUnlessItRefusesOrHasNothingToAnswer) {
  pb::NodeStatus well;
  EXPECT_FALSE(AnswersWell({&well}));
  well.set_requests_per_second(1000);
  well.set_p99_ms(20);
  well.add_refusals()->set_per_second(1);
  EXPECT_TRUE(AnswersWell({&well, &well}));
  pb::NodeStatus refusing = well;
  refusing.add_refusals()->set_per_second(50);
  pb::NodeStatus partial = well;
  partial.set_partial_per_second(50);
  pb::NodeStatus late = well;
  late.set_p99_ms(100);
  EXPECT_TRUE(AnswersWell({&well, &late}));
  for (const pb::NodeStatus* other : {&refusing, &partial}) EXPECT_FALSE(AnswersWell({&well, other}));
}

TEST(Traffic, ABurstIsNotSustainedAndAMinuteIs) {
  RecentTraffic recent;
  Instant now;
  const auto highest = [&](double rate, int seconds) {
    double most = 0;
    for (int tick = 0; tick < 20 * seconds; ++tick, now += std::chrono::milliseconds(50))
      most = std::max(most, recent.Sustained(At(rate), now).requests_per_second());
    return most;
  };
  EXPECT_EQ(highest(9000, 20), 0);
  EXPECT_EQ(highest(100, 120), 100);
  EXPECT_EQ(highest(9000, 20), 100);
  EXPECT_EQ(highest(100, 60), 100);
  EXPECT_EQ(highest(500, 60), 500);
}

TEST(RecentTraffic, OneSlowSecondDoesNotStandForItsRate) {
  RecentTraffic recent;
  pb::Traffic traffic;
  Instant now;
  for (const auto& [rate, ms] : {std::pair(10, 1), {1000, 7}, {1073, 51}}) {
    traffic.set_requests_per_second(rate);
    traffic.set_p99_ms(ms);
    recent.Sustained(traffic, now += std::chrono::seconds(1));
  }
  EXPECT_EQ(recent.AtBestLatency(traffic).requests_per_second(), 1073);
  EXPECT_EQ(recent.AtBestLatency(traffic).p99_ms(), 7);
}

}  // namespace
}  // namespace genpin
