// The cluster's request rate, now and at its recent peak. No I/O.
#pragma once

#include "absl/time/time.h"
#include "genpin/internal/control.pb.h"
#include "rollout/record/cluster_state.h"

namespace genpin {

// Refused requests count, since a generation has to carry what is asked of it.
double RequestRate(const pb::NodeStatus& gateway);
pb::Traffic TrafficOf(const Group& gateways);

// Returns whether `peaks` changed, which is seldom.
bool NoteTraffic(pb::Traffic traffic, absl::Time now, pb::TrafficPeaks& peaks);
// The busiest moment of the last day.
pb::Traffic PeakOf(const pb::TrafficPeaks& peaks, absl::Time now);

}  // namespace genpin
