// A copy of the record's drained names, so that a restored etcd brings back no drain that was undone. It only
// ever takes names out of the record: a new cluster on a backup must not inherit drains.
#pragma once

#include "absl/status/statusor.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// A record with nothing but the newest names that are whole, and their version.
absl::StatusOr<pb::Record> ReadStoredDrains(const StoreLayout& catalog);
// Drops what a later list has undone. If the two lists then differ, the record's has the higher version.
void ReconcileDrains(const pb::Record& stored, pb::Record& record);
absl::Status StoreDrains(const StoreLayout& catalog, const pb::Record& record);

}  // namespace genpin
