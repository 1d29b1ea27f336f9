#include "roles/replica/added/leaders_store.h"

#include "base/status.h"
#include "rollout/record/keys.h"
#include "rollout/record/record.h"

namespace genpin {

LeadersStore::LeadersStore(const Path& data_dir)
    : file_(data_dir.empty() ? Path() : data_dir / "items" / "store-stamp"),
      stamp_(ReadFile(file_).value_or("")) {}

void LeadersStore::Ask(Etcd& etcd, Duration timeout) {
  const absl::StatusOr<Etcd::Result> found = etcd.Run({.reads = {keys::kRecord, keys::kStoreStamp}}, timeout);
  if (!found.ok()) return;
  std::string stamp =
      ParseRecord(found->Find(keys::kRecord).value_or("")).value_or(pb::Record()).store_stamp();
  // A leader of 0.6.0 writes only the key.
  if (stamp.empty()) stamp = found->Find(keys::kStoreStamp).value_or("");
  if (stamp.empty()) return;
  const absl::MutexLock lock(mutex_);
  stamp_ = std::move(stamp);
  if (file_.empty() || ReadFile(file_).value_or("") == stamp_) return;
  // A disk that fails is for the node to notice.
  std::error_code ignored;
  std::filesystem::create_directory(file_.parent_path(), ignored);
  WriteFileAtomically(file_, stamp_).IgnoreError();
}

absl::Status LeadersStore::Check(const StoreLayout& own) const {
  absl::ReleasableMutexLock lock(mutex_);
  const std::string leaders = stamp_;
  lock.Release();
  if (leaders.empty()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::string stamp, own.ReadStamp());
  if (IsSameStore(stamp, leaders)) return absl::OkStatus();
  return absl::FailedPreconditionError(
      "its store is not the leading controller's, and may have another item log; check its --store");
}

}  // namespace genpin
