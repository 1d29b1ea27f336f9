#include "roles/node/store_reader.h"

#include "base/pause.h"
#include "base/status.h"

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
  // Read each time, since markers do not say whose they are.
  const absl::StatusOr<pb::ClusterConfig> config = catalog_.ReadConfig();
  RETURN_IF_ERROR(Annotate(config.status(), "cannot read the cluster's settings from the store"));
  const absl::StatusOr<Fence> fence = catalog_.ReadFence();
  RETURN_IF_ERROR(Annotate(fence.status(), "cannot read the floor from the store"));
  // If this names a newer takedown list, it earns its permit once that is applied.
  return node_.view.HearStore(*config, *fence, began);
}

}  // namespace genpin
