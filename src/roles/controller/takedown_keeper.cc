#include "roles/controller/takedown_keeper.h"

#include <algorithm>

#include "absl/log/log.h"
#include "base/status.h"

namespace genpin {
namespace {

// A listing finds what was deleted. Only reading it all, as a new node does, finds what is damaged.
constexpr std::chrono::seconds kListingInterval{5};
constexpr std::chrono::minutes kReadingInterval{1};
constexpr char kAdvice[] = "Let nothing else delete or change what is in the store";

}  // namespace

absl::Status TakedownKeeper::Keep(const pb::Record& record, Instant now) {
  const absl::StatusOr<Takedowns> list = TakedownLog(catalog_).Read(TakedownsInForce(record), list_);
  if (list.ok()) list_ = *list;
  if (now >= next_listing_) {
    next_listing_ = now + kListingInterval;
    RETURN_IF_ERROR(KeepMarker(record));
    RETURN_IF_ERROR(KeepList(record, now));
  }
  return list.status();
}

absl::Status TakedownKeeper::KeepMarker(const pb::Record& record) const {
  const Fence fence = FenceOf(record);
  if (!IsAcknowledged(record, fence)) return absl::OkStatus();  // the leader is about to write one
  ASSIGN_OR_RETURN(const std::vector<Fence> markers, catalog_.ListMarkers());
  if (std::ranges::any_of(markers, [&](const Fence& marker) { return marker.Covers(fence); }))
    return absl::OkStatus();
  RETURN_IF_ERROR(CheckOwnStore(record));
  LOG(WARNING) << "the store has lost its newest marker; storing it again. " << kAdvice;
  return catalog_.WriteMarker(fence);
}

absl::Status TakedownKeeper::KeepList(const pb::Record& record, Instant now) {
  // A checkpoint needs a marker, which an acknowledged version has.
  if (list_.version > record.acknowledged_takedowns()) return absl::OkStatus();
  const TakedownLog log(catalog_);
  absl::Status stored = log.CheckComplete(list_.version);
  if (stored.ok() && now >= next_reading_) {
    next_reading_ = now + kReadingInterval;
    stored = log.Read(list_.key()).status();
  }
  if (!absl::IsDataLoss(stored) && !absl::IsNotFound(stored)) return stored;
  RETURN_IF_ERROR(CheckOwnStore(record));
  LOG(WARNING) << stored.message() << "; storing takedown list " << list_.version << " again. " << kAdvice;
  return log.WriteCheckpoint(list_);
}

absl::Status TakedownKeeper::CheckOwnStore(const pb::Record& record) const {
  ASSIGN_OR_RETURN(const pb::ClusterConfig config, catalog_.ReadConfig());
  return CheckSameCluster(record, config);
}

}  // namespace genpin
