#include "roles/controller/duties/plan_duty.h"

#include <algorithm>
#include <utility>

#include "absl/log/check.h"
#include "absl/log/log.h"

namespace genpin {

void PlanDuty::Step(const ClusterState& state, std::set<std::string> unconfirmed,
                    const std::set<std::string>& in_roster) {
  CHECK(writer_.has_value());
  // A gateway that etcd has lost may be serving on, and knows only the replicas of the stored roster.
  std::set<std::string> doubted = std::move(unconfirmed);
  const bool gateway_lost = std::ranges::any_of(state.plans, [&](const Plans::value_type& plan) {
    return plan.second.role() == pb::GATEWAY && !state.nodes.contains(plan.first);
  });
  for (const auto& [name, node] : state.nodes) {
    if (gateway_lost && !in_roster.contains(node.member().address())) doubted.insert(name);
  }
  const absl::Status status = writer_->Update(state, context_.Now(), doubted);
  LOG_IF_EVERY_N_SEC(WARNING, !status.ok(), DutyContext::kSecondsBetweenWarnings)
      << "cannot plan: " << status.message();
  const absl::MutexLock lock(mutex_);
  report_ = writer_->report();
}

pb::PlacementReport PlanDuty::Report() const {
  const absl::MutexLock lock(mutex_);
  return report_;
}

}  // namespace genpin
