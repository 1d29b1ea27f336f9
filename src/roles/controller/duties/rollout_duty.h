#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "roles/controller/cutover/rollout_driver.h"
#include "roles/controller/duties/duty_context.h"
#include "roles/controller/duty_store.h"
#include "rollout/record/fleet/traffic.h"

namespace genpin {

// The leader carries each model's rollout forward, and shows what it waits for.
class RolloutDuty {
 public:
  // What other duties have found.
  struct Findings {
    std::function<std::optional<ItemObjections>(const ModelName&, const pb::Record&)> gap;  // as GapFinder
    std::function<std::string(const ModelName&)> bake;              // as CanaryDuty::WaitingFor
    std::function<absl::Status(const ClusterState&)> store_in_use;  // as StoreDuty::CheckStoreInUse
  };

  RolloutDuty(const DutyContext& context, Prober prober, Findings findings)
      : context_(context), prober_(std::move(prober)), findings_(std::move(findings)) {}

  void BeginTerm() { announced_.clear(); }
  // Returns whether it wants to be called again soon, even if nothing changes.
  bool Step(const ClusterState& state, const ViewDate& date);

 private:
  // Nodes watch only the record of `default`.
  void AnnounceOtherRecords(const ClusterState& state);
  // Returns what a generation must carry: the present traffic or the peak, which etcd keeps for the next
  // leader.
  pb::Traffic FollowTraffic(const ClusterState& state);
  RolloutDriver& DriverOf(const ModelName& model);
  // `state` is as if the cluster had only its model.
  step::Wait RollModel(const ClusterState& state, const pb::Traffic& peak, ViewDate date,
                       const absl::Status& in_use, const Crowding& crowding = {});

  const DutyContext& context_;
  const Prober prober_;
  const Findings findings_;
  DutyStore store_{context_.store, context_.fitness, Fitness::Duty::kRollout};
  std::map<ModelName, RolloutDriver> drivers_;
  ModelCosts costs_{StoreLayout(store_)};
  size_t turns_ = 0;
  ModelPeaks model_peaks_;
  RecentTraffic recent_traffic_;
  std::string announced_;
};

}  // namespace genpin
