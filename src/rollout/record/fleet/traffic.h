// The cluster's request rate, now and at its recent peak. No I/O.
#pragma once

#include <cstdint>
#include <map>

#include "absl/time/time.h"
#include "base/clock.h"
#include "genpin/internal/control.pb.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

// Refused requests do not count: the serving generation did not carry them either.
pb::Traffic TrafficOf(const Group& gateways);

// Whether there is traffic, and nearly all of it is answered whole, however late.
bool AnswersWell(const Group& gateways);

// Tells lasting traffic from a burst.
class RecentTraffic {
 public:
  // Call at least once a second. Returns the traffic that was reached in half of the last minute.
  pb::Traffic Sustained(const pb::Traffic& traffic, Instant now);
  // The same rate, with the best latency that the last minute had at about that rate or more. A hold keeps
  // the figure for good, and begins just when a trial has slowed the gateway.
  pb::Traffic AtBestLatency(pb::Traffic traffic) const;

 private:
  std::map<int64_t, pb::Traffic> by_second_;
};

// Returns whether `peaks` changed, which is seldom.
bool NoteTraffic(pb::Traffic traffic, absl::Time now, pb::TrafficPeaks& peaks);
// The busiest minute of the last day.
pb::Traffic PeakOf(const pb::TrafficPeaks& peaks, absl::Time now);

}  // namespace genpin
