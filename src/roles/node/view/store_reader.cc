#include "roles/node/view/store_reader.h"

#include "base/pause.h"
#include "base/status.h"
#include "roles/node/view/store_witness.h"
#include "rollout/record/store/own_store.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

// Bounds the load on the store, whatever asks for readings.
constexpr Duration kLeastInterval = 100ms;
// A permit has about 3 s left when the store is asked, and a round is two requests.
constexpr Duration kHedgeDelay = 400ms;
// For the other models' fences. One that takes longer is read on beside the next round.
constexpr Duration kPatienceWithOthers = 1s;
constexpr Duration kGatewayRetry = 500ms;
constexpr Duration kReplicaRetry = 5s;

}  // namespace

absl::Status ReadFenceOf(const ModelName& model, Store& store, const pb::ClusterConfig& config,
                         ClusterView& view) {
  const Instant began = view.Now();
  ASSIGN_OR_RETURN(const Fence fence,
                   StoreLayout(store, model).ReadFence(config.cluster_id(), view.Read(model).fence));
  return view.HearStore(config, fence, began, model);
}

StoreReader::StoreReader(NodeContext& node)
    : node_(node),
      store_(node.catalog.store(), kHedgeDelay),
      thread_([this](const std::stop_token& stop) { Run(stop); }) {}

void StoreReader::LookAgain() {
  if (!look_again_.exchange(true)) node_.wakeups.store_reader.Notify();
}

void StoreReader::Run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const bool due = look_again_.exchange(false) || node_.view.StoreDueIn() <= 0s;
    const absl::Status outcome = due ? ReadFence() : absl::OkStatus();
    node_.status.SetProblem(OwnStatus::Concern::kStore, outcome);

    if (due) Pause(stop, kLeastInterval);
    const Duration retry = node_.gateway() ? kGatewayRetry : kReplicaRetry;
    node_.wakeups.store_reader.Wait(stop, outcome.ok() ? node_.view.StoreDueIn() : retry);
  }
}

// A new node on a copy may be meant for a second cluster, and must not take the original's shards.
absl::Status StoreReader::CheckMayJoin() {
  if (!node_.view.IsNew()) return absl::OkStatus();
  const Instant began = BootClock::now();
  if (!ReadOwnAddress(catalog_, node_.view).ok() || node_.view.ReadShared().store.stated())
    return absl::OkStatus();
  const absl::Status refusal = absl::FailedPreconditionError(
      "the store is a copy that no cluster uses yet. Check --store, or give the copy an etcd of its own and "
      "run `genpin recover`. If the cluster has moved to it, run `genpin recover --adopt-store`");
  node_.join_check.HearStore(refusal, began);
  return refusal;
}

absl::Status StoreReader::ReadFence() {
  RETURN_IF_ERROR(CheckMayJoin());
  const Instant began = BootClock::now();
  // A slow reading of the roster runs on beside later rounds, and delays none of their permits. Only if no
  // thread is to be had does it wait for the next round.
  if (roster_reading_.valid() && roster_reading_.wait_for(0s) != std::future_status::timeout)
    roster_outcome_ = roster_reading_.get();
  if (node_.gateway() && !roster_reading_.valid())
    roster_reading_ = std::async(std::launch::async | std::launch::deferred, [this] { return ReadRoster(); });
  // A permit also vouches for the routes. They are read beside the rest, so that a round takes no longer.
  std::future<absl::StatusOr<pb::Lineup>> lineup_reading =
      std::async(std::launch::async | std::launch::deferred, [this] { return catalog_.ReadLineup(); });
  // Read each time, since markers do not say whose they are.
  const absl::StatusOr<pb::ClusterConfig> config = catalog_.ReadConfig();
  node_.join_check.HearStore(config, began);
  if (const std::string joined = node_.view.ReadShared().cluster_id;
      !joined.empty() && absl::IsNotFound(config.status()))
    return StoreWithoutCluster(joined);
  RETURN_IF_ERROR(Annotate(config.status(), "cannot read the cluster's settings from the store"));
  const absl::StatusOr<Fence> fence =
      catalog_.ReadFence(config->cluster_id(), node_.view.Read(ModelName::Default()).fence);
  RETURN_IF_ERROR(Annotate(fence.status(), "cannot read the floor from the store"));
  const absl::StatusOr<pb::Lineup> lineup = lineup_reading.get();
  // One that is damaged must not stop `default`.
  if (IsLost(lineup.status())) {
    node_.view.MissLineup();
  } else {
    RETURN_IF_ERROR(Annotate(lineup.status(), "cannot read the models and routes from the store"));
    RETURN_IF_ERROR(node_.view.HearLineup(*config, *lineup));
  }
  RETURN_IF_ERROR(Annotate(ReadOwnAddress(catalog_, node_.view), "cannot tell whether the store is a copy"));
  // A gateway that has been away must not answer before it knows who has come meanwhile.
  if (node_.gateway() && !node_.serving.permit_held()) roster_outcome_ = roster_reading_.get();
  absl::Status others = AwaitOtherFences(0s);
  BeginOtherFences(*config);
  // Nor before it knows the other models. But one that is answering renews its permit first.
  if (!node_.serving.permit_held()) others.Update(AwaitOtherFences(kPatienceWithOthers));
  // If this names a newer takedown list, it earns its permit once that is applied.
  RETURN_IF_ERROR(node_.view.HearStore(*config, *fence, began, ModelName::Default()));
  others.Update(AwaitOtherFences(kLeastInterval));
  others.Update(lineup.status());
  RETURN_IF_ERROR(Annotate(others, "cannot read the models from the store"));
  return Annotate(roster_outcome_, "cannot read the replicas' addresses from the store");
}

void StoreReader::BeginOtherFences(const pb::ClusterConfig& config) {
  for (const ModelName& model : node_.view.Models()) {
    if (model.is_default() || fence_readings_.contains(model)) continue;
    fence_readings_[model] = std::async(std::launch::async | std::launch::deferred,
                                        [=, this] { return ReadFenceOf(model, store_, config, node_.view); });
  }
}

absl::Status StoreReader::AwaitOtherFences(Duration patience) {
  const Instant until = BootClock::now() + patience;
  absl::Status status;
  for (auto& [model, reading] : fence_readings_) {
    if (reading.wait_for(until - BootClock::now()) != std::future_status::timeout)
      status.Update(reading.get());
  }
  std::erase_if(fence_readings_, [](const auto& one) { return !one.second.valid(); });
  return status;
}

absl::Status StoreReader::ReadRoster() {
  ASSIGN_OR_RETURN(const pb::Roster roster, rosters_.Read());
  RETURN_IF_ERROR(ReadOwnAddress(catalog_, node_.view));
  // A copy's names the original's replicas.
  if (!node_.view.ReadShared().store.OnCopy()) node_.view.HearRoster(roster);
  return absl::OkStatus();
}

}  // namespace genpin
