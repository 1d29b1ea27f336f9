#include "roles/controller/duties/sweep_duty.h"

#include <utility>

#include "absl/log/log.h"
#include "base/status.h"
#include "roles/controller/upkeep/mend_history.h"
#include "roles/controller/upkeep/model_records.h"
#include "rollout/record/keys.h"
#include "rollout/record/store/own_store.h"
#include "rollout/record/store/stored_history.h"

namespace genpin {
namespace {

constexpr std::chrono::minutes kSweepInterval{10};
constexpr std::chrono::minutes kSweepRetry{1};

}  // namespace

void SweepDuty::Step(const ClusterState& state) {
  const bool may_mend = context_.Now() >= next_mending_;
  std::vector<uint64_t> occasion;
  for (const ModelName& model : state.Models()) {
    const pb::Record& record = *state.Of(model).record;
    occasion.insert(occasion.end(), {record.acknowledged(), record.sweep_call()});
    if (!LacksHistory(record) || !may_mend) continue;
    // It is only shown to people, so a failure just waits for the next time.
    MendHistory(context_.etcd, StoreLayout(context_.store, model), record).IgnoreError();
    next_mending_ = context_.Now() + DutyContext::kMendingInterval;
  }
  if (std::exchange(swept_after_, occasion) == occasion && context_.Now() < due_) return;
  absl::Status status = CheckCurrentStore(catalog_, state);
  for (const ModelName& model : state.Models()) {
    if (status.ok()) status = RestoreLostRecords(StoreLayout(context_.store, model), state.Of(model));
  }
  absl::Status announced;
  if (status.ok()) {
    for (const ModelName& model : state.Models()) {
      const StoreLayout own(context_.store, model);
      announced.Update(AnnounceForgotten(context_.etcd, own, *state.Of(model).record));
      announced.Update(ListRollbackTargets(own));
    }
    status = catalog_.KeepSpareConfig(state.record->config());
    status.Update(SweepStore(catalog_, context_.environment, memory_, state.queued_takedowns));
  }
  // An outage, or any fault of etcd, shows in other ways, and may be over long before the next attempt.
  const bool lasting = !status.ok() && !absl::IsUnavailable(status);
  SetProblem(lasting ? absl::StrCat("the store's clean-up: ", status.message()) : "");
  status.Update(announced);
  due_ = context_.Now() + (status.ok() ? kSweepInterval : kSweepRetry);
  LOG_IF(WARNING, !status.ok()) << "the store's clean-up will be tried again: " << status.message();
}

void SweepDuty::StandBy() {
  SetProblem("");
  due_ = {};
}

absl::Status SweepDuty::ListRollbackTargets(const StoreLayout& catalog) const {
  ASSIGN_OR_RETURN(const pb::GenerationIds ids, DescribeRollbackTargets(catalog));
  return context_.WriteAsLeader({{keys::RollbackTargets(catalog.model()), ids.SerializeAsString()}});
}

void SweepDuty::SetProblem(std::string problem) {
  const absl::MutexLock lock(mutex_);
  problem_ = std::move(problem);
}

std::string SweepDuty::Problem() const {
  const absl::MutexLock lock(mutex_);
  return problem_;
}

}  // namespace genpin
