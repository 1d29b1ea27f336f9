#include "roles/controller/duties/canary_duty.h"

#include "roles/controller/cutover/known_gateways.h"

namespace genpin {

void CanaryDuty::Step(const ClusterState& state, Instant as_of) {
  std::map<ModelName, std::string> bakes;
  for (const ModelName& model : state.Models()) {
    if (!state.Of(model).record->has_canary()) continue;
    const ClusterState own = state.For(model);
    CanaryGuard& guard = guards_.try_emplace(model, context_.etcd, model, prober_).first->second;
    bakes[model] =
        guard.Watch(*own.record, own.nodes, Unlisted(state.known_gateways, state.nodes), as_of).value_or("");
  }
  const absl::MutexLock lock(mutex_);
  bakes_ = std::move(bakes);
}

std::string CanaryDuty::WaitingFor(const ModelName& model) const {
  const absl::MutexLock lock(mutex_);
  const auto found = bakes_.find(model);
  return found != bakes_.end() ? found->second : "";
}

}  // namespace genpin
