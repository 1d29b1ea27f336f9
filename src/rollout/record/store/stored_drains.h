// A copy of the record's drained names, so that a restored etcd brings back no drain that was undone. It only
// ever takes names out of the record: a new cluster on a backup must not inherit drains.
//
// A command that cannot read the store cannot tell whether the record is old. So it leaves the version alone,
// and gives each name a token. A later list has undone such a blind drain only if it has that token too.
#pragma once

#include <cstdint>
#include <string_view>

#include "absl/status/statusor.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// A record with nothing but the newest names that are whole, and their version.
absl::StatusOr<pb::Record> ReadStoredDrains(const StoreLayout& catalog);
void NoteBlindDrain(std::string_view name, uint64_t random, pb::Record& record);
bool HaveSameDrains(const pb::Record& one, const pb::Record& other);
// Drops what a later list has undone. If the two lists then differ, the record's has the higher version.
void ReconcileDrains(const pb::Record& stored, pb::Record& record);
absl::Status StoreDrains(const StoreLayout& catalog, const pb::Record& record);

}  // namespace genpin
