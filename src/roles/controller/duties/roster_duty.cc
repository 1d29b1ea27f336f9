#include "roles/controller/duties/roster_duty.h"

#include "absl/log/check.h"
#include "absl/log/log.h"

namespace genpin {

void RosterDuty::Step(const ClusterState& state) {
  CHECK(keeper_.has_value());
  const absl::Status status = keeper_->Keep(state.nodes, *state.record, context_.Now());
  context_.fitness.Note(Fitness::Duty::kRoster, status, context_.Now());
  LOG_IF_EVERY_N_SEC(WARNING, !status.ok(), DutyContext::kSecondsBetweenWarnings)
      << "cannot store the replicas' addresses: " << status.message();
  if (!status.ok()) return;
  const absl::MutexLock lock(mutex_);
  listed_.clear();
  for (const auto& [name, node] : state.nodes) listed_.insert(node.member().address());
}

std::set<std::string> RosterDuty::Listed() const {
  const absl::MutexLock lock(mutex_);
  return listed_;
}

void RosterDuty::TryAsStandby(const ClusterState& state) {
  if (!on_probation_ || !state.record.ok()) return;
  const absl::Status status =
      RosterKeeper(StoreLayout(context_.store)).Keep(state.nodes, *state.record, context_.Now());
  context_.fitness.Note(Fitness::Duty::kRoster, status, context_.Now());
  on_probation_ = !status.ok();
}

}  // namespace genpin
