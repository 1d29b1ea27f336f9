#include "roles/controller/duties/sweep_duty.h"

#include <utility>

#include "absl/log/log.h"
#include "base/status.h"
#include "roles/controller/upkeep/mend_history.h"
#include "roles/controller/upkeep/model_records.h"
#include "rollout/conversion/conversion.h"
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
  const bool called_for = std::exchange(swept_after_, occasion) != occasion || context_.Now() >= due_;
  // A command of 0.7.0 calls for a clean-up after it has written in its own way.
  const bool just_converted = (called_for || context_.Now() >= next_conversion_) && Convert(state);
  if (!called_for && !just_converted) return;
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
  SetProblem(Kind::kSweep, lasting ? absl::StrCat("the store's clean-up: ", status.message()) : "");
  status.Update(announced);
  due_ = context_.Now() + (status.ok() ? kSweepInterval : kSweepRetry);
  LOG_IF(WARNING, !status.ok()) << "the store's clean-up will be tried again: " << status.message();
}

bool SweepDuty::Convert(const ClusterState& state) {
  const absl::StatusOr<bool> done = ConvertStore(context_.etcd, catalog_, state, context_.environment);
  LOG_IF_EVERY_N_SEC(WARNING, !done.ok(), DutyContext::kSecondsBetweenWarnings) << done.status().message();
  // The clean-up names a store that is the wrong one.
  const bool lasting = !done.ok() && !absl::IsUnavailable(done.status());
  SetProblem(Kind::kConversion,
             lasting && CheckCurrentStore(catalog_, state).ok() ? done.status().message() : "");
  const Instant next = done.value_or(false) ? Instant::max() : context_.Now() + DutyContext::kMendingInterval;
  return std::exchange(next_conversion_, next) != Instant::max() && done.value_or(false);
}

void SweepDuty::StandBy() {
  due_ = {};
  const absl::MutexLock lock(mutex_);
  problems_.clear();
}

absl::Status SweepDuty::ListRollbackTargets(const StoreLayout& catalog) const {
  ASSIGN_OR_RETURN(const pb::GenerationIds ids, DescribeRollbackTargets(catalog));
  return context_.WriteAsLeader({{keys::RollbackTargets(catalog.model()), ids.SerializeAsString()}});
}

void SweepDuty::SetProblem(Kind kind, std::string_view problem) {
  const absl::MutexLock lock(mutex_);
  problems_[kind] = problem;
}

std::vector<std::string> SweepDuty::Problems() const {
  const absl::MutexLock lock(mutex_);
  std::vector<std::string> problems;
  for (const auto& [kind, problem] : problems_) {
    if (!problem.empty()) problems.push_back(problem);
  }
  return problems;
}

}  // namespace genpin
