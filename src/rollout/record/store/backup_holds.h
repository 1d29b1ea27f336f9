// Keeps the clean-up away from what a copy of the store that is under way still needs.
//
// A backup stores a hold before it reads anything. The clean-up decides what is unused, and then looks for
// holds. So what it deletes without having seen one was unused before the backup began.
//
// The copy takes the hold along, and its recovery gives that up.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

inline constexpr char kBackupHolds[] = "default/backups/";  // hold-ID
// A hold of this age has lost its backup.
inline constexpr std::chrono::hours kLongestBackup{24};

std::string BackupId(uint64_t random);
// Returns the backup's id. Backups may overlap.
absl::StatusOr<std::string> BeginBackup(const StoreLayout& catalog, uint64_t random);
// FAILED_PRECONDITION if its hold is gone, as the copy may then lack something.
absl::Status EndBackup(const StoreLayout& catalog, std::string_view id);
// For a full store. Takedowns and publishes need room more than a backup needs to succeed.
absl::Status GiveUpBackups(const StoreLayout& catalog);
absl::StatusOr<bool> IsBackupUnderWay(const StoreLayout& catalog);

}  // namespace genpin
