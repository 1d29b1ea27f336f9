// The store's clean-up.
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <set>
#include <string>

#include "absl/status/status.h"
#include "base/environment.h"
#include "roles/controller/upkeep/releases.h"
#include "roles/controller/upkeep/stopwatches.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// A reservation, an unfinished upload or a takedown's stored change of this age has lost its command.
inline constexpr std::chrono::hours kAbandonedAge{6};
// A copy of the store that takes no longer has the takedown list, in whatever order it reads.
inline constexpr std::chrono::hours kLongestCopy{6};

// What one process carries from sweep to sweep. Losing it only puts deletions off.
struct SweepMemory {
  Duration wait = kWaitAfterRelease;
  std::map<std::string, Instant> first_seen;  // of each object that expires
  Stopwatches stopwatches;
};

// What the leader knows from etcd.
struct SweepCues {
  std::set<std::string>
      queued;          // the digests of the takedowns that still wait, whose stored changes do not age
  uint64_t keeps = 0;  // the most that an inventory has had
  // Gets the stored inventory, before anything that it has released is deleted.
  std::function<void(const pb::Inventory&)> on_recorded = [](const pb::Inventory&) {};
};

// Records in the inventory what no model needs any more, and deletes what has been so recorded for
// `memory.wait`, or at all if the store is full. Safe beside publishers and other sweeps: see
// rollout/operator/reservation.h. A part that fails does not stop the others. It leaves what a backup may
// need: see rollout/record/store/backup_holds.h.
absl::Status SweepStore(const StoreLayout& catalog, Environment& environment, SweepMemory& memory,
                        const SweepCues& cues = {});

}  // namespace genpin
