#include "rollout/record/store/backup_holds.h"

#include "absl/strings/str_format.h"
#include "base/status.h"

namespace genpin {

std::string BackupId(uint64_t random) { return absl::StrFormat("%016x", random); }

absl::StatusOr<std::string> BeginBackup(const StoreLayout& catalog, uint64_t random) {
  std::string id = BackupId(random);
  const absl::Status status = catalog.store().Create(absl::StrCat(kBackupHolds, "hold-", id), "");
  if (!absl::IsAlreadyExists(status)) RETURN_IF_ERROR(status);
  return id;
}

absl::Status EndBackup(const StoreLayout& catalog, std::string_view id) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> holds, catalog.store().List(kBackupHolds));
  for (const StoredObject& hold : holds) {
    if (hold.key.ends_with(absl::StrCat("-", id))) return catalog.store().Delete(hold.key);
  }
  return absl::FailedPreconditionError(
      absl::StrFormat("backup %s is not under way: it has ended, it took over %d hours, the store became "
                      "full, or `genpin recover` has run. The copy may lack files, so take it again, from "
                      "`genpin backup begin` on",
                      id, kLongestBackup.count()));
}

absl::Status GiveUpBackups(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> holds, catalog.store().List(kBackupHolds));
  for (const StoredObject& hold : holds) RETURN_IF_ERROR(catalog.store().Delete(hold.key));
  return absl::OkStatus();
}

absl::StatusOr<bool> IsBackupUnderWay(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> holds, catalog.store().List(kBackupHolds));
  return !holds.empty();
}

}  // namespace genpin
