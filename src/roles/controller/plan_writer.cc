#include "roles/controller/plan_writer.h"

#include <algorithm>

#include "base/status.h"
#include "rollout/record/keys.h"
#include "rollout/record/record.h"
#include "rollout/record/traffic.h"

namespace genpin {
namespace {

constexpr std::chrono::seconds kTimeout{3};
// Finds plans that a restore of etcd has set back.
constexpr std::chrono::seconds kRereadInterval{5};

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

absl::Status PlanWriter::Update(const pb::Record& record, const LiveNodes& nodes) {
  if (BootClock::now() >= trusted_until_) RETURN_IF_ERROR(Reread());
  Plans plans = written_;
  placement_.Update(record, nodes, BootClock::now(), plans);
  fetch_planner_.Update(record, nodes, BootClock::now(), plans);
  const bool unhurried = StagedIsRollback(record) && AnswersWell(Gateways(GroupsOf(nodes, record.config())));
  for (auto& [name, plan] : plans) plan.set_unhurried_rollback(unhurried ? record.staged().id() : 0);
  if (const absl::Status status = Write(plans); !status.ok()) {
    trusted_until_ = Instant::min();
    return status;
  }
  written_ = std::move(plans);
  return absl::OkStatus();
}

absl::Status PlanWriter::Reread() {
  ASSIGN_OR_RETURN(const Etcd::Result result, etcd_.Run({.reads = {keys::kPlans}}, kTimeout));
  ClusterState state;
  for (const auto& [key, value] : result.values) state.Apply({key, value});
  written_ = std::move(state.plans);
  trusted_until_ = BootClock::now() + kRereadInterval;
  return absl::OkStatus();
}

absl::Status PlanWriter::Write(const Plans& plans) {
  const std::vector<Etcd::Entry> changes = Changes(written_, plans);
  for (auto first = changes.begin(); first != changes.end();) {
    const auto last = std::ranges::next(first, Etcd::kMaxOperations, changes.end());
    ASSIGN_OR_RETURN(const Etcd::Result result,
                     etcd_.Run({.expect = {guard_}, .writes = {first, last}}, kTimeout));
    if (!result.applied) return absl::AbortedError("another controller leads");
    first = last;
  }
  return absl::OkStatus();
}

}  // namespace genpin
