#include "roles/controller/upkeep/takedown_keeper.h"

#include <algorithm>

#include "absl/log/log.h"
#include "base/status.h"
#include "roles/controller/upkeep/model_records.h"
#include "rollout/record/store/own_store.h"

namespace genpin {
namespace {

// A listing finds what was deleted. Only reading it all, as a new node does, finds what is damaged.
constexpr std::chrono::seconds kListingInterval{5};
constexpr std::chrono::minutes kReadingInterval{1};
constexpr std::chrono::milliseconds kRetryInterval{500};
// A node that starts reads the versions since the last checkpoint one by one. A long list's checkpoints cost
// more, and come less often.
constexpr uint64_t kVersionsForACheckpoint = 64;
constexpr uint64_t kIdsForAFurtherVersion = 20'000;
constexpr char kAdvice[] = "Let nothing else delete or change what is in the store";

}  // namespace

absl::Status TakedownKeeper::Keep(const pb::Record& record, Instant now) {
  const TakedownLog log(catalog_, record.config().cluster_id());
  // Whatever the store is doing, so that the newest list is at hand for a repair.
  if (offered_ && offered_->key() == TakedownsInForce(record) && list_.Lacks(offered_->key()))
    list_ = *offered_;
  if (offered_ && offered_->key() != KeyOf(record.takedowns_offered())) offered_.reset();
  if (followed_.ok() || now >= next_try_) {
    next_try_ = now + kRetryInterval;
    followed_ = Follow(log, record);
  }
  if (now >= next_listing_) {
    next_listing_ = now + kListingInterval;
    checked_ = KeepList(log, record, now);
    checked_.Update(KeepMarker(catalog_, record));
    if (checked_.ok()) checked_ = KeepLogShort(log, record);
  }
  if (!absl::IsDataLoss(followed_)) return followed_.ok() ? checked_ : followed_;
  return absl::DataLossError(
      absl::StrCat(followed_.message(), ". Or give the whole list to `genpin takedown replace`"));
}

absl::Status TakedownKeeper::Follow(const TakedownLog& log, const pb::Record& record) {
  absl::Status status;
  if (const TakedownKey wanted = TakedownsInForce(record); list_.Lacks(wanted)) {
    const absl::StatusOr<TakedownKey> key = log.Identify(wanted);
    const absl::StatusOr<Takedowns> list = key.ok() ? log.Read(*key, list_) : key.status();
    if (list.ok()) list_ = *list;
    status = list.status();
  }
  // Also after a failure, since the next version may be a whole list.
  if (const TakedownKey next = KeyOf(record.takedowns_offered()); !offered_ && next.version > list_.version) {
    const absl::StatusOr<Takedowns> list = log.Read(next, list_);
    if (list.ok()) offered_ = *list;
    status.Update(list.status());
  }
  return status;
}

absl::StatusOr<Takedowns> TakedownKeeper::ListInForce(const pb::Record& record) const {
  if (list_.version == record.takedowns() && !list_.Lacks(TakedownsInForce(record))) return list_;
  return followed_.ok() ? absl::UnavailableError("the takedown list is ahead of etcd") : followed_;
}

absl::StatusOr<Takedowns> TakedownKeeper::ListOffered(const TakedownKey& offered) const {
  if (offered_ && offered_->key() == offered) return *offered_;
  return followed_.ok() ? absl::UnavailableError("the takedown list is ahead of etcd") : followed_;
}

absl::Status TakedownKeeper::KeepList(const TakedownLog& log, const pb::Record& record, Instant now) {
  // It may be of a copy of the store that has gone its own way.
  if (list_.key().Contradicts(TakedownsInForce(record))) return absl::OkStatus();
  absl::Status stored = log.CheckStored(list_.key());
  if (stored.ok() && now >= next_reading_) {
    stored = log.CheckUndamaged(list_.key());
    if (stored.ok()) next_reading_ = now + kReadingInterval;
  }
  if (!absl::IsDataLoss(stored) && !absl::IsNotFound(stored)) return stored;
  RETURN_IF_ERROR(CheckCurrentStore(catalog_, record));
  LOG(WARNING) << stored.message() << "; storing takedown list " << list_.version << " again. " << kAdvice;
  return log.Restore(list_);
}

absl::Status TakedownKeeper::KeepLogShort(const TakedownLog& log, const pb::Record& record) {
  if (settling_.version > record.acknowledged_takedowns()) return absl::OkStatus();
  const Takedowns settled = std::exchange(settling_, list_);
  ASSIGN_OR_RETURN(const bool bloated, log.IsBloated(settled));
  const uint64_t distance =
      bloated ? 1 : kVersionsForACheckpoint + settled.ids->size() / kIdsForAFurtherVersion;
  if (settled.version < distance) return absl::OkStatus();
  RETURN_IF_ERROR(CheckCurrentStore(catalog_, record));
  return log.Shorten(settled, distance);
}

}  // namespace genpin
