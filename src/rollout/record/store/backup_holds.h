// Keeps the clean-up away from what a copy of the store that is under way still needs.
//
// A backup stores a hold before it reads anything. The clean-up decides what is unused, and then looks for
// holds. So what it deletes without having seen one was unused before the backup began.
//
// A hold's name has the store's stamp, so it holds nothing in the copy that takes it along.
#pragma once

#include <chrono>
#include <cstdint>

#include "absl/status/statusor.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

inline constexpr char kBackupHolds[] = "default/backups/";  // STAMP-TIME-RANDOM
// A hold of this age has lost its backup.
inline constexpr std::chrono::hours kLongestBackup{24};

// Backups may overlap. Each end takes away one hold.
absl::Status BeginBackup(const StoreLayout& catalog, uint64_t random);
// FAILED_PRECONDITION if there is none, as the copy may then lack something.
absl::Status EndBackup(const StoreLayout& catalog);
absl::StatusOr<bool> IsBackupUnderWay(const StoreLayout& catalog);

}  // namespace genpin
