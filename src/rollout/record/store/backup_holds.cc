#include "rollout/record/store/backup_holds.h"

#include "absl/strings/str_format.h"
#include "absl/strings/strip.h"
#include "base/status.h"

namespace genpin {
namespace {

absl::StatusOr<std::vector<StoredObject>> ListHolds(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(std::vector<StoredObject> holds, catalog.store().List(kBackupHolds));
  if (holds.empty()) return holds;
  ASSIGN_OR_RETURN(const std::string stamp, catalog.ReadStamp());
  std::erase_if(holds, [&](const StoredObject& hold) {
    const std::string_view name = absl::StripPrefix(hold.key, kBackupHolds);
    return !IsSameStore(stamp, name.substr(0, name.find('-')));
  });
  return holds;
}

}  // namespace

absl::StatusOr<std::string> BeginBackup(const StoreLayout& catalog, uint64_t random) {
  ASSIGN_OR_RETURN(const std::string stamp, catalog.ReadStamp());
  std::string id = absl::StrFormat("%016x", random);
  const absl::Status status = catalog.store().Create(absl::StrCat(kBackupHolds, stamp, "-", id), "");
  if (!absl::IsAlreadyExists(status)) RETURN_IF_ERROR(status);
  return id;
}

absl::Status EndBackup(const StoreLayout& catalog, std::string_view id) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> holds, ListHolds(catalog));
  for (const StoredObject& hold : holds) {
    if (hold.key.ends_with(absl::StrCat("-", id))) return catalog.store().Delete(hold.key);
  }
  return absl::FailedPreconditionError(
      absl::StrFormat("backup %s is not under way: it has ended, it took over %d hours, or the store became "
                      "full. The copy may lack files, so take it again, from `genpin backup begin` on",
                      id, kLongestBackup.count()));
}

absl::Status GiveUpBackups(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> holds, ListHolds(catalog));
  for (const StoredObject& hold : holds) RETURN_IF_ERROR(catalog.store().Delete(hold.key));
  return absl::OkStatus();
}

absl::StatusOr<bool> IsBackupUnderWay(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> holds, ListHolds(catalog));
  return !holds.empty();
}

}  // namespace genpin
