// The store's clean-up.
#pragma once

#include <chrono>
#include <map>
#include <set>
#include <string>

#include "absl/status/status.h"
#include "base/environment.h"
#include "rollout/record/store/rollback_targets.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// A reservation, an unfinished upload or a takedown's stored change of this age has lost its command.
inline constexpr std::chrono::hours kAbandonedAge{6};
// A copy of the store that takes no longer has the takedown list, in whatever order it reads.
inline constexpr std::chrono::hours kLongestCopy{6};

// When this process first saw each object that expires. Losing it only puts that off.
using SweepMemory = std::map<std::string, Instant>;

// Deletes what no generation of any model needs any more. It decides from the store alone, and takes an
// object to be as old as it has known it, so neither a restored etcd nor a wrong date can cost a file. Safe
// beside publishers and other sweeps: see rollout/operator/reservation.h. A part that fails does not stop the
// others. It leaves what a backup may need: see rollout/record/store/backup_holds.h.
// `queued` are the digests of the takedowns that still wait, whose stored changes do not age.
absl::Status SweepStore(const StoreLayout& catalog, Environment& environment, SweepMemory& memory,
                        const std::set<std::string>& queued = {});

}  // namespace genpin
