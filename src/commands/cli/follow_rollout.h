#pragma once

#include <cstdint>

#include "absl/status/status.h"
#include "rollout/operator/operator.h"

namespace genpin {

// Ends a command that has staged generation `id`. If `wait`, shows the rollout's progress until the
// acknowledgement. On success, prints the id to standard output.
absl::Status FollowRollout(Operator& cluster, uint64_t id, bool wait);

}  // namespace genpin
