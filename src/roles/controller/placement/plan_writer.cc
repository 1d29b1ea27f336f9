#include "roles/controller/placement/plan_writer.h"

#include <algorithm>
#include <ranges>

#include "absl/strings/str_cat.h"
#include "base/environment.h"
#include "base/status.h"
#include "roles/controller/placement/gateway_ranks.h"
#include "rollout/record/fleet/traffic.h"
#include "rollout/record/keys.h"
#include "rollout/record/lineup.h"
#include "rollout/record/record.h"

namespace genpin {
namespace {

constexpr std::chrono::seconds kTimeout{3};
// Beside them, a transaction writes the stamp, and reads that and the records.
constexpr size_t kPlansInWrite = Etcd::kMaxOperations - 2 - kMostModels;
constexpr int kMostAttempts = 8;

// What plans are made from. The rest changes with every takedown, and must not keep them from being written.
std::string PlannedFrom(const pb::Record& record) {
  pb::Record part;
  *part.mutable_config() = record.config();
  *part.mutable_floor() = record.floor();
  *part.mutable_staged() = record.staged();
  *part.mutable_predecessor() = record.predecessor();
  *part.mutable_drained() = record.drained();
  *part.mutable_canary() = record.canary();
  part.set_acknowledged(record.acknowledged());
  return part.SerializeAsString();
}

bool ReadsStore(const pb::NodePlan& plan) {
  return std::ranges::any_of(plan.orders(),
                             [](const pb::FetchOrder& order) { return order.peer_address().empty(); });
}

// Grants of the store come last, so that the cap holds between transactions too.
std::vector<Etcd::Entry> Changes(const Plans& before, const Plans& after) {
  std::vector<Etcd::Entry> changes;
  for (const auto& [name, plan] : before) {
    if (!after.contains(name)) changes.push_back({.key = keys::Plan(name)});
  }
  for (const bool reads_store : {false, true}) {
    for (const auto& [name, plan] : after) {
      if (ReadsStore(plan) != reads_store) continue;
      std::string value = plan.SerializeAsString();
      const auto old = before.find(name);
      if (old != before.end() && old->second.SerializeAsString() == value) continue;
      changes.push_back({keys::Plan(name), std::move(value)});
    }
  }
  return changes;
}

}  // namespace

PlanWriter::PlanWriter(Etcd& etcd, Etcd::Entry guard, StoreCap cap, uint32_t row_width)
    : etcd_(etcd), guard_(std::move(guard)), placement_(row_width), fetch_planner_(cap) {}

absl::Status PlanWriter::Update(const ClusterState& state, Instant now,
                                const std::set<std::string>& doubted) {
  if (state.plans_stamp.value != stamp_ && now < awaited_until_) return absl::OkStatus();
  const pb::Record& record = *state.record;
  const Records records(state);
  Plans plans = state.plans;
  report_ = placement_.Update(records, state.nodes, now, plans, doubted);
  fetch_planner_.Update(records, state.nodes, now, plans);
  const Group gateways = Gateways(GroupsOf(state.nodes, record.config()));
  RankGateways(gateways, plans);
  std::vector<uint64_t> unhurried;
  for (const pb::Record* one : records) {
    // It stays so, or the first requests that its own loading costs would make it take half of the cores.
    const auto was_unhurried = [&](const auto& plan) {
      return std::ranges::count(plan.second.unhurried_rollbacks(), one->staged().id()) > 0;
    };
    if (StagedIsRollback(*one) && (AnswersWell(gateways) || std::ranges::any_of(state.plans, was_unhurried)))
      unhurried.push_back(one->staged().id());
  }
  for (auto& [name, plan] : plans)
    plan.mutable_unhurried_rollbacks()->Assign(unhurried.begin(), unhurried.end());
  const std::string last = stamp_;
  const absl::Status status = Write(state, plans);
  if (stamp_ != last) awaited_until_ = now + kTimeout;
  return status;
}

absl::Status PlanWriter::Write(const ClusterState& state, const Plans& plans) {
  const std::vector<Etcd::Entry> changes = Changes(state.plans, plans);
  const std::vector<ModelName> models = state.Models();
  std::vector<Etcd::Entry> records = {state.record_entry};
  for (const ModelName& model : std::views::drop(models, 1))
    records.push_back({keys::Record(model), state.Of(model).record->SerializeAsString()});
  Etcd::Entry stamp = state.plans_stamp;
  int attempts = 0;
  for (auto first = changes.begin(); first != changes.end();) {
    const auto last = std::ranges::next(first, kPlansInWrite, changes.end());
    const Etcd::Entry next{stamp.key, absl::StrCat(absl::Hex(RealEnvironment().Random()))};
    Etcd::Transaction transaction{{guard_, stamp}, {first, last}, {stamp.key}};
    for (const Etcd::Entry& record : records) {
      transaction.expect.push_back(record);
      transaction.reads.push_back(record.key);
    }
    transaction.writes.push_back(next);
    ASSIGN_OR_RETURN(const Etcd::Result result, etcd_.Run(transaction, kTimeout));
    // This also knows a first attempt whose reply was lost.
    if (result.Find(stamp.key) == next.value) {
      stamp = next;
      stamp_ = *next.value;
      first = last;
      attempts = 0;
      continue;
    }
    if (result.Find(stamp.key) != stamp.value)
      return absl::AbortedError("etcd has other plans than it showed");
    bool changed = false;
    for (size_t index = 0; index < records.size(); ++index) {
      const std::optional<std::string> value = result.Find(records[index].key);
      if (std::exchange(records[index].value, value) == value) continue;
      changed = true;
      const absl::StatusOr<pb::Record> present = ParseRecord(value.value_or(""));
      // The watch is about to bring the new record, and with it the next turn.
      if (!present.ok() || PlannedFrom(*present) != PlannedFrom(*state.Of(models[index]).record))
        return absl::OkStatus();
    }
    if (!changed) return absl::AbortedError("another controller leads");
    if (++attempts == kMostAttempts) return absl::AbortedError("the record keeps changing");
  }
  return absl::OkStatus();
}

}  // namespace genpin
