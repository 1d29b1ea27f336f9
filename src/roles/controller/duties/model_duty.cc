#include "roles/controller/duties/model_duty.h"

#include <ranges>

#include "absl/log/log.h"
#include "roles/controller/upkeep/mend_history.h"
#include "roles/controller/upkeep/model_records.h"

namespace genpin {

void ModelDuty::Step(const ClusterState& state) {
  absl::Status status = KeepModelRecords(context_.etcd, catalog_, state);
  if (context_.Now() >= next_look_) {
    next_look_ = context_.Now() + DutyContext::kMendingInterval;
    status.Update(MendLineup(context_.etcd, catalog_, *state.record));
    status.Update(MendDrains(context_.etcd, catalog_, state));
    status.Update(MendFormat(context_.etcd, catalog_, *state.record));
    // TakedownKeeper has that of `default`.
    for (const ModelName& model : state.Models() | std::views::drop(1))
      status.Update(KeepMarker(StoreLayout(context_.store, model), *state.Of(model).record));
  }
  LOG_IF_EVERY_N_SEC(WARNING, !status.ok(), DutyContext::kSecondsBetweenWarnings)
      << "cannot follow the models: " << status.message();
}

}  // namespace genpin
