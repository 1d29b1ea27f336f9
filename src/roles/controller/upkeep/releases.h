// What the store's clean-up records in the inventory, and what that then lets it delete.
#pragma once

#include <chrono>
#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/environment.h"
#include "rollout/record/store/inventory.h"

namespace genpin {

// A copy of the store that takes no longer has every file of what served when it began.
inline constexpr std::chrono::hours kWaitAfterRelease{6};

// Catches up with every model but the deleted ones. `obstacle` gets what is in the way of any deletion: a
// generation that may serve, and whose files are not known.
absl::Status CatchUpWithAll(Store& store, pb::Inventory& inventory, absl::Status& obstacle);

// If a version was lost, so may be an operator's `keep`. So this keeps every rollback target. etcd knows of
// `keeps`, and was read before the inventory.
absl::Status MakeUpForLoss(Store& store, uint64_t keeps, pb::Inventory& inventory);

// Releases each generation that is dead, passed over, of a deleted model, or not WorthKeeping. The inventory
// must be complete and caught up.
absl::Status ReleaseGenerations(Store& store, Environment& environment, pb::Inventory& inventory);
// Releases those of the stored files and manifests that no entry has, unless they are `reserved`.
void ReleaseStrays(const std::vector<StoredObject>& stored, const std::set<std::string>& reserved,
                   Environment& environment, pb::Inventory& inventory);

bool HasWaited(const pb::InventoryEntry& entry, Duration wait);
// The keys of entries that have waited, less those of other entries. Those of a forgotten one go even if
// another release has them.
std::set<std::string> Deletable(const pb::Inventory& inventory, Duration wait);
// Call once all that `swept` made Deletable is gone, but for the `reserved`.
void NoteDeleted(const pb::Inventory& swept, Duration wait, const std::set<std::string>& reserved,
                 pb::Inventory& inventory);

}  // namespace genpin
