#include "roles/replica/added/leaders_store.h"

#include "base/status.h"
#include "rollout/record/keys.h"
#include "rollout/record/record.h"
#include "rollout/record/store/identity.h"

namespace genpin {

LeadersStore::LeadersStore(const Path& data_dir)
    : file_(data_dir.empty() ? Path() : data_dir / "items" / "leaders-store") {
  if (!heard_.ParseFromString(ReadFile(file_).value_or(""))) heard_.Clear();
}

void LeadersStore::Ask(Etcd& etcd, Duration timeout) {
  const absl::StatusOr<Etcd::Result> found = etcd.Run({.reads = {keys::kRecord}}, timeout);
  if (!found.ok()) return;
  const absl::StatusOr<pb::Record> record = ParseRecord(found->Find(keys::kRecord).value_or(""));
  if (!record.ok()) return;
  const absl::MutexLock lock(mutex_);
  *heard_.mutable_store() = record->store();
  heard_.set_public_id(record->public_id());
  const std::string bytes = heard_.SerializeAsString();
  if (file_.empty() || ReadFile(file_).value_or("") == bytes) return;
  // A disk that fails is for the node to notice.
  std::error_code ignored;
  std::filesystem::create_directory(file_.parent_path(), ignored);
  WriteFileAtomically(file_, bytes).IgnoreError();
}

absl::Status LeadersStore::Check(const StoreLayout& own) const {
  absl::ReleasableMutexLock lock(mutex_);
  pb::Record heard = heard_;
  lock.Release();
  absl::Status status = CheckRecordedStore(own, heard.store());
  if (absl::IsFailedPrecondition(status)) {
    // Its address may have been recorded since.
    ASSIGN_OR_RETURN(const pb::StoreIdentity identity, ReadIdentity(own));
    if (identity.public_id() == heard.public_id())
      heard.mutable_store()->mutable_addresses()->MergeFrom(identity.addresses());
    status = CheckRecordedStore(own, heard.store());
  }
  if (!absl::IsFailedPrecondition(status)) return status;
  return absl::FailedPreconditionError(
      "its store is not the leading controller's, and may have another item log; check its --store");
}

}  // namespace genpin
