#include "roles/node/store_reader.h"

#include <memory>
#include <vector>

#include "absl/log/log.h"
#include "base/pause.h"
#include "base/status.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

// Bounds the load on the store, whatever asks for readings.
constexpr Duration kLeastInterval = 100ms;
constexpr Duration kGatewayRetry = 500ms;
constexpr Duration kReplicaRetry = 5s;

}  // namespace

StoreReader::StoreReader(NodeContext& node)
    : node_(node), thread_([this](const std::stop_token& stop) { Run(stop); }) {}

void StoreReader::LookAgain() {
  if (!look_again_.exchange(true)) node_.wakeups.store_reader.Notify();
}

void StoreReader::Run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const bool due = look_again_.exchange(false) || node_.view.StoreDueIn() <= 0s;
    absl::Status outcome = due ? ReadFence() : absl::OkStatus();
    outcome.Update(CatchUpOnTakedowns());
    node_.status.SetProblem(OwnStatus::Concern::kStore, outcome);

    if (due || !outcome.ok()) Pause(stop, kLeastInterval);
    const Duration retry = node_.gateway() ? kGatewayRetry : kReplicaRetry;
    node_.wakeups.store_reader.Wait(stop, outcome.ok() ? node_.view.StoreDueIn() : retry);
  }
}

absl::Status StoreReader::ReadFence() {
  const Instant began = BootClock::now();
  // Read each time, since markers do not say whose they are.
  const absl::StatusOr<pb::ClusterConfig> config = node_.catalog.ReadConfig();
  RETURN_IF_ERROR(Annotate(config.status(), "cannot read the cluster's settings from the store"));
  const absl::StatusOr<Fence> fence = node_.catalog.ReadFence();
  RETURN_IF_ERROR(Annotate(fence.status(), "cannot read the floor from the store"));
  // If this names a newer takedown list, it earns no permit, and the next round follows at once.
  return node_.view.HearStore(*config, *fence, began);
}

absl::Status StoreReader::CatchUpOnTakedowns() {
  const ClusterView::Snapshot heard = node_.view.Read();
  const uint64_t version = heard.fence.takedowns;
  if (!node_.gateway() || version <= heard.takedowns_applied) return absl::OkStatus();
  const absl::StatusOr<std::vector<int64_t>> ids = node_.catalog.ReadTakedowns(version);
  RETURN_IF_ERROR(Annotate(ids.status(), absl::StrCat("cannot read takedown list ", version)));
  node_.view.ApplyTakedowns(version, ids->empty() ? nullptr : std::make_shared<const IdSet>(*ids));
  LOG(INFO) << "applied takedown list " << version << ", of " << ids->size() << " items";
  return absl::OkStatus();
}

}  // namespace genpin
