#include "roles/controller/duties/sweep_duty.h"

#include <algorithm>
#include <set>
#include <utility>

#include "absl/log/log.h"
#include "absl/strings/str_join.h"
#include "base/status.h"
#include "roles/controller/upkeep/mend_history.h"
#include "roles/controller/upkeep/model_records.h"
#include "rollout/conversion/conversion.h"
#include "rollout/record/keys.h"
#include "rollout/record/store/keep_count.h"
#include "rollout/record/store/own_store.h"
#include "rollout/record/store/store_room.h"
#include "rollout/record/store/stored_history.h"

namespace genpin {
namespace {

constexpr std::chrono::minutes kSweepInterval{10};
constexpr std::chrono::minutes kSweepRetry{1};
constexpr std::chrono::seconds kRoomCheckInterval{10};

// Empty if no stored manifest has sample users' values.
std::string DescribeSamples(const pb::Inventory& inventory) {
  std::set<std::string> manifests;
  std::vector<uint64_t> ids;
  for (const pb::InventoryEntry& entry : inventory.generations()) {
    if (entry.has_samples()) manifests.insert(entry.generation().manifest());
    const bool stays = entry.state() != pb::InventoryEntry::DELETED && !entry.forgotten();
    if (stays && manifests.contains(entry.generation().manifest())) ids.push_back(IdOf(entry));
  }
  if (ids.empty()) return "";
  return absl::StrCat("these generations are from before 0.4.0, and hold sample users' values: ",
                      absl::StrJoin(ids, ", "), ". Run `genpin forget` on each, once a newer one serves");
}

}  // namespace

void SweepDuty::Step(const ClusterState& state) {
  const bool may_mend = context_.Now() >= next_mending_;
  std::vector<uint64_t> occasion;
  for (const ModelName& model : state.Models()) {
    const pb::Record& record = *state.Of(model).record;
    occasion.insert(occasion.end(), {record.acknowledged(), record.sweep_call()});
    memory_.stopwatches.SawServing(record.floor().id(), context_.Now());
    if (!LacksHistory(record) || !may_mend) continue;
    // It is only shown to people, so a failure just waits for the next time.
    MendHistory(context_.etcd, StoreLayout(context_.store, model), record).IgnoreError();
    next_mending_ = context_.Now() + DutyContext::kMendingInterval;
  }
  const bool called_for =
      std::exchange(swept_after_, occasion) != occasion || context_.Now() >= due_ || NeedsRoom();
  // A command of 0.7.0 calls for a clean-up after it has written in its own way.
  const bool just_converted = (called_for || context_.Now() >= next_conversion_) && Convert(state);
  if (!called_for && !just_converted) return;
  absl::Status status = CheckCurrentStore(catalog_, state);
  // Before the inventory is read, which then has no fewer unless it has lost some.
  const absl::StatusOr<uint64_t> keeps = ReadKeepCount(context_.etcd);
  absl::Status announced = keeps.status();
  if (status.ok() && keeps.ok()) {
    for (const ModelName& model : state.Models())
      KeepCanarysClaim(StoreLayout(context_.store, model), *state.Of(model).record).IgnoreError();
    const auto announce = [&](const pb::Inventory& inventory) {
      announced = Announce(inventory, *keeps, state);
    };
    status = catalog_.KeepSpareConfig(state.record->config());
    status.Update(
        SweepStore(catalog_, context_.environment, memory_, {state.queued_takedowns, *keeps, announce}));
  }
  // An outage, or any fault of etcd, shows in other ways, and may be over long before the next attempt.
  const bool lasting = !status.ok() && !absl::IsUnavailable(status);
  SetProblem(Kind::kSweep, lasting ? absl::StrCat("the store's clean-up: ", status.message()) : "");
  status.Update(announced);
  due_ = context_.Now() + (status.ok() ? kSweepInterval : kSweepRetry);
  LOG_IF(WARNING, !status.ok()) << "the store's clean-up will be tried again: " << status.message();
}

bool SweepDuty::Convert(const ClusterState& state) {
  const absl::StatusOr<bool> done = ConvertStore(context_.etcd, catalog_, state, context_.environment);
  LOG_IF_EVERY_N_SEC(WARNING, !done.ok(), DutyContext::kSecondsBetweenWarnings) << done.status().message();
  // The clean-up names a store that is the wrong one.
  const bool lasting = !done.ok() && !absl::IsUnavailable(done.status());
  SetProblem(Kind::kConversion,
             lasting && CheckCurrentStore(catalog_, state).ok() ? done.status().message() : "");
  const Instant next = done.value_or(false) ? Instant::max() : context_.Now() + DutyContext::kMendingInterval;
  return std::exchange(next_conversion_, next) != Instant::max() && done.value_or(false);
}

void SweepDuty::StandBy() {
  due_ = {};
  const absl::MutexLock lock(mutex_);
  problems_.clear();
}

bool SweepDuty::NeedsRoom() {
  if (!releases_wait_ || context_.Now() < next_room_check_) return false;
  next_room_check_ = context_.Now() + kRoomCheckInterval;
  return IsFull(context_.store);
}

absl::Status SweepDuty::Announce(const pb::Inventory& inventory, uint64_t keeps, const ClusterState& state) {
  const auto waits = [](const pb::InventoryEntry& entry) {
    return entry.state() == pb::InventoryEntry::RELEASED;
  };
  releases_wait_ = !inventory.strays().empty() || std::ranges::any_of(inventory.generations(), waits);
  next_room_check_ = context_.Now() + kRoomCheckInterval;
  SetProblem(Kind::kSamples, DescribeSamples(inventory));
  absl::Status status;
  // With each list, since `genpin keep` returns once that shows it.
  const Etcd::Entry count{kKeepsKey, absl::StrCat(std::max(keeps, inventory.keeps()))};
  for (const ModelName& model : state.Models()) {
    status.Update(AnnounceForgotten(context_.etcd, inventory, model, *state.Of(model).record));
    const std::string targets = DescribeRollbackTargets(inventory, model).SerializeAsString();
    status.Update(context_.WriteAsLeader({count, {keys::RollbackTargets(model), targets}}));
  }
  return status;
}

void SweepDuty::SetProblem(Kind kind, std::string_view problem) {
  const absl::MutexLock lock(mutex_);
  problems_[kind] = problem;
}

std::vector<std::string> SweepDuty::Problems() const {
  const absl::MutexLock lock(mutex_);
  std::vector<std::string> problems;
  for (const auto& [kind, problem] : problems_) {
    if (!problem.empty()) problems.push_back(problem);
  }
  return problems;
}

}  // namespace genpin
