#include "roles/controller/duties/join_duty.h"

#include <optional>

#include "absl/log/log.h"
#include "base/sha256.h"
#include "io/store/deadline.h"
#include "roles/controller/upkeep/founding.h"
#include "rollout/record/keys.h"
#include "rollout/record/store/own_store.h"

namespace genpin {

bool JoinDuty::IsLikeLastLeader() const {
  const absl::StatusOr<Etcd::Result> shown =
      context_.etcd.Run({.reads = {keys::kRecord, keys::kStoreUrl}}, DutyContext::kEtcdTimeout);
  if (!shown.ok() || shown->Find(keys::kStoreUrl) != Sha256Of(options_.store)) return false;
  const absl::StatusOr<pb::Record> record = ParseRecord(shown->Find(keys::kRecord).value_or(""));
  return record.ok() && (options_.replicas == 0 || options_.replicas == record->config().replicas());
}

absl::Status JoinDuty::Step() {
  const bool known = !joined_ && IsLikeLastLeader();
  std::optional<StoreDeadline> deadline;
  if (known) deadline.emplace(DutyContext::kStoreTimeout);
  absl::Status status = EnsureCluster(context_.etcd, StoreLayout(context_.store), context_.environment,
                                      options_.shards, options_.replicas);
  if (known && !status.ok() && !IsWrongStore(status)) {
    LOG(WARNING) << "joining without the store: " << status.message();
    status = absl::OkStatus();
  }
  LOG_IF(INFO, status.ok() && !joined_) << "joined the cluster, with a row width of " << options_.row_width;
  joined_ = joined_ || status.ok();
  return status;
}

}  // namespace genpin
