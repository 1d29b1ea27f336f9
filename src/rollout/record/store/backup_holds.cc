#include "rollout/record/store/backup_holds.h"

#include "absl/strings/str_format.h"
#include "absl/strings/strip.h"
#include "absl/time/clock.h"
#include "base/status.h"

namespace genpin {
namespace {

// The oldest first.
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

absl::Status BeginBackup(const StoreLayout& catalog, uint64_t random) {
  ASSIGN_OR_RETURN(const std::string stamp, catalog.ReadStamp());
  const absl::Status status = catalog.store().Create(
      absl::StrFormat("%s%s-%d-%016x", kBackupHolds, stamp, absl::GetCurrentTimeNanos(), random), "");
  return absl::IsAlreadyExists(status) ? absl::OkStatus() : status;
}

absl::Status EndBackup(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> holds, ListHolds(catalog));
  if (holds.empty()) {
    return absl::FailedPreconditionError(
        absl::StrFormat("no backup is under way: none was begun, it took over %d hours, or the store became "
                        "full. The copy may lack files, so take it again, from `genpin backup begin` on",
                        kLongestBackup.count()));
  }
  // The newest, so that one whose backup has died grows old.
  return catalog.store().Delete(holds.back().key);
}

absl::StatusOr<bool> IsBackupUnderWay(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(const std::vector<StoredObject> holds, ListHolds(catalog));
  return !holds.empty();
}

}  // namespace genpin
