#include "rollout/record/traffic.h"

#include <utility>

namespace genpin {
namespace {

constexpr int64_t kHoursKept = 24;
// Figures this close count as the same, which spares etcd a write for every heartbeat.
constexpr double kSameRate = 1.05;
constexpr double kSameLatency = 1.25;

int64_t HourOf(absl::Time time) { return (time - absl::UnixEpoch()) / absl::Hours(1); }

}  // namespace

double RequestRate(const pb::NodeStatus& gateway) {
  double rate = gateway.requests_per_second();
  for (const pb::Refusals& refusals : gateway.refusals()) rate += refusals.per_second();
  return rate;
}

pb::Traffic TrafficOf(const Group& gateways) {
  double rate = 0;
  double weighted_ms = 0;
  for (const pb::NodeStatus* gateway : gateways) {
    rate += RequestRate(*gateway);
    weighted_ms += RequestRate(*gateway) * gateway->p99_ms();
  }
  pb::Traffic traffic;
  traffic.set_requests_per_second(rate);
  traffic.set_p99_ms(rate > 0 ? weighted_ms / rate : 0);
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
