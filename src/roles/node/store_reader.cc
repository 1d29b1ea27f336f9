#include "roles/node/store_reader.h"

#include <future>

#include "base/pause.h"
#include "base/status.h"
#include "rollout/record/roster.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

// Bounds the load on the store, whatever asks for readings.
constexpr Duration kLeastInterval = 100ms;
// A permit has about 3 s left when the store is asked, and a round is two requests.
constexpr Duration kHedgeDelay = 400ms;
constexpr Duration kGatewayRetry = 500ms;
constexpr Duration kReplicaRetry = 5s;

}  // namespace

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

absl::Status StoreReader::ReadFence() {
  const Instant began = BootClock::now();
  std::future<absl::Status> roster = std::async(std::launch::async, [this] { return ReadRoster(); });
  // Read each time, since markers do not say whose they are.
  const absl::StatusOr<pb::ClusterConfig> config = catalog_.ReadConfig();
  RETURN_IF_ERROR(Annotate(config.status(), "cannot read the cluster's settings from the store"));
  const absl::StatusOr<Fence> fence = catalog_.ReadFence();
  RETURN_IF_ERROR(Annotate(fence.status(), "cannot read the floor from the store"));
  // A gateway that has been away must not answer before it knows who has come meanwhile.
  if (!node_.serving.permit_held()) roster.wait();
  // If this names a newer takedown list, it earns its permit once that is applied.
  RETURN_IF_ERROR(node_.view.HearStore(*config, *fence, began));
  return Annotate(roster.get(), "cannot read the replicas' addresses from the store");
}

absl::Status StoreReader::ReadRoster() {
  if (!node_.gateway()) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::optional<pb::Roster> roster, ReadNewRoster(catalog_, roster_));
  if (roster) node_.view.HearRoster(*roster);
  return absl::OkStatus();
}

}  // namespace genpin
