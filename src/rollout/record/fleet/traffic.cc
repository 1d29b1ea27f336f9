#include "rollout/record/fleet/traffic.h"

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

namespace genpin {
namespace {

constexpr int64_t kHoursKept = 24;
constexpr int64_t kSecondsKept = 60;
// Figures this close count as the same, which spares etcd a write for every heartbeat.
constexpr double kSameRate = 1.05;
constexpr double kSameLatency = 1.25;

int64_t HourOf(absl::Time time) { return (time - absl::UnixEpoch()) / absl::Hours(1); }

}  // namespace

pb::Traffic TrafficOf(const Group& gateways) {
  double rate = 0;
  double weighted_ms = 0;
  for (const pb::NodeStatus* gateway : gateways) {
    rate += gateway->requests_per_second();
    weighted_ms += gateway->requests_per_second() * gateway->p99_ms();
  }
  pb::Traffic traffic;
  traffic.set_requests_per_second(rate);
  traffic.set_p99_ms(rate > 0 ? weighted_ms / rate : 0);
  return traffic;
}

bool AnswersWell(const Group& gateways) {
  constexpr double kMostFailing = 0.01;
  double failing = 0;
  for (const pb::NodeStatus* gateway : gateways) {
    failing += gateway->partial_per_second();
    for (const pb::Refusals& refusals : gateway->refusals()) failing += refusals.per_second();
  }
  return failing < kMostFailing * TrafficOf(gateways).requests_per_second();
}

pb::Traffic RecentTraffic::Sustained(const pb::Traffic& traffic, Instant now) {
  const int64_t second = now.time_since_epoch() / std::chrono::seconds(1);
  by_second_[second] = traffic;
  by_second_.erase(by_second_.begin(), by_second_.upper_bound(second - kSecondsKept));
  std::vector<pb::Traffic> seconds;
  seconds.reserve(kSecondsKept);
  for (const auto& [at, one] : by_second_) seconds.push_back(one);
  seconds.resize(kSecondsKept);  // those that were missed count as idle
  const auto median = seconds.begin() + (kSecondsKept / 2);
  std::ranges::nth_element(seconds, median, std::greater(), &pb::Traffic::requests_per_second);
  return *median;
}

pb::Traffic RecentTraffic::AtBestLatency(pb::Traffic traffic) const {
  constexpr double kLikeRate = 1.25;  // a slow second's backlog raises the next one's
  for (const auto& [at, one] : by_second_) {
    if (kLikeRate * one.requests_per_second() >= traffic.requests_per_second())
      traffic.set_p99_ms(std::min(traffic.p99_ms(), one.p99_ms()));
  }
  return traffic;
}

bool NoteTraffic(pb::Traffic traffic, absl::Time now, pb::TrafficPeaks& peaks) {
  if (traffic.requests_per_second() == 0) return false;
  traffic.set_hour(HourOf(now));
  auto& hours = *peaks.mutable_hours();
  if (hours.empty() || hours.rbegin()->hour() < traffic.hour()) {
    *hours.Add() = std::move(traffic);
    if (hours.size() > kHoursKept + 1) hours.DeleteSubrange(0, 1);
    return true;
  }
  pb::Traffic& peak = *hours.rbegin();
  if (traffic.requests_per_second() > kSameRate * peak.requests_per_second()) {
    peak.set_requests_per_second(traffic.requests_per_second());
  } else if (kSameRate * traffic.requests_per_second() < peak.requests_per_second() ||
             kSameLatency * traffic.p99_ms() >= peak.p99_ms()) {
    return false;
  }
  // The best latency at that rate, so that one slow second does not stand for the peak.
  peak.set_p99_ms(traffic.p99_ms());
  return true;
}

pb::Traffic PeakOf(const pb::TrafficPeaks& peaks, absl::Time now) {
  pb::Traffic peak;
  for (const pb::Traffic& hour : peaks.hours()) {
    if (hour.hour() >= HourOf(now) - kHoursKept && hour.requests_per_second() > peak.requests_per_second())
      peak = hour;
  }
  return peak;
}

}  // namespace genpin
