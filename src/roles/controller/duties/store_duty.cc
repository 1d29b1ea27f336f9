#include "roles/controller/duties/store_duty.h"

#include "base/sha256.h"
#include "base/status.h"
#include "rollout/record/keys.h"
#include "rollout/record/store/own_store.h"

namespace genpin {

absl::Status StoreDuty::Step(const ClusterState& state, bool leads) {
  if (absl::StatusOr<std::string> stamp = catalog_.ReadStamp(); stamp.ok()) {
    const absl::MutexLock lock(mutex_);
    stamp_ = *std::move(stamp);
  }
  const absl::Status status =
      state.record.ok() ? CheckCurrentStore(catalog_, state) : catalog_.ReadConfig().status();
  {
    const absl::MutexLock lock(mutex_);
    found_ = absl::IsNotFound(status) ? status : absl::OkStatus();
  }
  context_.fitness.Note(Fitness::Duty::kStore, status.ok() ? check_items_() : status, context_.Now());
  if (absl::Status sound = context_.store.CheckCreateOnly(); absl::IsFailedPrecondition(sound)) return sound;
  if (status.ok() && leads) ShowStoreStamp().IgnoreError();
  return absl::OkStatus();
}

absl::Status StoreDuty::Found() const {
  const absl::MutexLock lock(mutex_);
  return found_;
}

absl::Status StoreDuty::CheckStoreInUse(const ClusterState& state) const {
  const absl::MutexLock lock(mutex_);
  return stamp_.empty() ? absl::OkStatus() : CheckInUse(stamp_, state);
}

absl::Status StoreDuty::ShowStoreStamp() const {
  ASSIGN_OR_RETURN(const std::string whole, catalog_.ReadStamp());
  const std::string stamp(ArrivalIn(whole));
  const std::string url = Sha256Of(url_);
  ASSIGN_OR_RETURN(
      const Etcd::Result shown,
      context_.etcd.Run({.reads = {keys::kStoreStamp, keys::kStoreUrl}}, DutyContext::kEtcdTimeout));
  if (shown.Find(keys::kStoreStamp) == stamp && shown.Find(keys::kStoreUrl) == url) return absl::OkStatus();
  return context_.WriteAsLeader({{keys::kStoreStamp, stamp}, {keys::kStoreUrl, url}});
}

}  // namespace genpin
