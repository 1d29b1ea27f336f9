#include "roles/controller/duties/rollout_duty.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "absl/log/log.h"
#include "absl/time/clock.h"
#include "base/sha256.h"
#include "roles/controller/cutover/known_gateways.h"
#include "rollout/record/keys.h"

namespace genpin {

pb::Traffic RolloutDuty::FollowTraffic(const ClusterState& state) {
  pb::TrafficPeaks peaks = state.peaks;
  const pb::Traffic traffic = TrafficOf(Gateways(GroupsOf(state.nodes, state.record->config())));
  const pb::Traffic sustained = recent_traffic_.Sustained(traffic, context_.Now());
  const bool of_a_model = model_peaks_.Note(state, sustained, context_.Now(), peaks);
  if (NoteTraffic(sustained, absl::Now(), peaks) || of_a_model)
    context_.WriteAsLeader({{keys::kPeaks, peaks.SerializeAsString()}}).IgnoreError();
  return std::ranges::max(PeakOf(peaks, absl::Now()), recent_traffic_.AtBestLatency(traffic), {},
                          &pb::Traffic::requests_per_second);
}

RolloutDriver& RolloutDuty::DriverOf(const ModelName& model) {
  return drivers_
      .try_emplace(model, context_.etcd, StoreLayout(store_, model), context_.environment, prober_,
                   std::bind_front(findings_.gap, model), std::bind_front(findings_.bake, model))
      .first->second;
}

step::Wait RolloutDuty::RollModel(const ClusterState& state, const pb::Traffic& peak, ViewDate date,
                                  const absl::Status& in_use, const Crowding& crowding) {
  date.epoch = state.record->epoch();
  RolloutDriver& driver = DriverOf(state.model);
  driver.Recall({AttributesInUse(state.known_gateways, state.model), state.waited});
  const absl::StatusOr<step::Wait> advanced =
      in_use.ok() ? driver.Advance(state.nodes, peak, date, crowding) : in_use;
  step::Wait wait = advanced.value_or(
      step::Wait{pb::WAIT_FAULT, absl::StrCat("a fault to clear: ", advanced.status().message())});
  if (wait.for_view) return wait;
  wait.text = NamingModel(wait.text, state.model);
  LOG_IF_EVERY_N_SEC(INFO, !wait.text.empty(), DutyContext::kSecondsBetweenWarnings)
      << "waiting for " << wait.text;
  if (wait.text != state.waiting_for || wait.reason != state.wait_reason) {
    context_
        .WriteAsLeader({{keys::WaitingFor(state.model), wait.text},
                        {keys::WaitReason(state.model), pb::WaitReason_Name(wait.reason)}})
        .IgnoreError();
  }
  if (const std::string waited = driver.Waited().SerializeAsString();
      advanced.ok() && waited != state.waited.SerializeAsString())
    context_.WriteAsLeader({{keys::Waited(state.model), waited}}).IgnoreError();
  return wait;
}

void RolloutDuty::AnnounceOtherRecords(const ClusterState& state) {
  std::string records;
  for (const ModelName& model : state.Models() | std::views::drop(1))
    records += state.Of(model).record->SerializeAsString();
  if (records != announced_ && context_.WriteAsLeader({{keys::kModelsStamp, Sha256Of(records)}}).ok())
    announced_ = std::move(records);
}

bool RolloutDuty::Step(const ClusterState& state, const ViewDate& date) {
  AnnounceOtherRecords(state);
  const pb::Traffic peak = FollowTraffic(state);
  std::vector<ModelName> models = state.Models();
  // The view ages while one model's probe waits, so they take turns to go first.
  std::ranges::rotate(models, models.begin() + static_cast<ptrdiff_t>(++turns_ % models.size()));
  const absl::Status in_use = findings_.store_in_use(state);
  absl::Status duty;
  bool soon = false;
  for (const ModelName& model : models) {
    const step::Wait wait = models.size() == 1
                                ? RollModel(state, peak, date, in_use)
                                : RollModel(state.For(model), costs_.PeakOf(state, model, peak), date, in_use,
                                            CrowdsOthersOut(state, model));
    if (wait.for_view) return true;
    if (wait.reason == pb::WAIT_FAULT || wait.reason == pb::WAIT_PROBE)
      duty.Update(absl::UnavailableError("waiting for " + wait.text));
    // A publisher is waiting for the moment that the acknowledgement is due.
    const pb::Record& record = *state.Of(model).record;
    soon = soon || (wait.reason != pb::WAIT_FAULT && !IsAcknowledged(record, FenceOf(record)));
  }
  context_.fitness.Note(Fitness::Duty::kRollout, duty, context_.Now());
  return soon;
}

}  // namespace genpin
