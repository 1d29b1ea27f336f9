// The store's clean-up.
#pragma once

#include <chrono>

#include "absl/status/status.h"
#include "base/environment.h"
#include "rollout/record/rollback_targets.h"
#include "rollout/record/store_layout.h"

namespace genpin {

// A reservation or an unfinished upload of this age has lost its publisher.
inline constexpr std::chrono::hours kAbandonedAge{6};

// Deletes what no generation needs any more. It decides from the store alone, and measures age on the
// store's clock, so neither a restored etcd nor a wrong clock here can cost a file. Safe beside
// publishers and other sweeps: see rollout/operator/reservation.h.
absl::Status SweepStore(const StoreLayout& catalog, Environment& environment);

}  // namespace genpin
