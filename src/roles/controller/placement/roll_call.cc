#include "roles/controller/placement/roll_call.h"

#include <algorithm>

#include "absl/algorithm/container.h"
#include "rollout/record/fleet/assignment.h"
#include "rollout/record/fleet/reach.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

// Failed time is counted in such steps, since each is a write to etcd.
constexpr std::chrono::seconds kStep = 5s;
// A replica that has come back so often, with no such run between, is flapping.
constexpr uint32_t kFlaps = 3;
constexpr Duration kSteadyRun = 60s;

enum class Work : uint8_t { kFails, kLoads, kServes };

Work WorkOf(const pb::Record& record, const pb::NodeStatus& node, const pb::Assignment& assignment) {
  // A staged generation that does not load is no reason to move what serves.
  const pb::GenerationRef& generation = record.floor().id() != 0 ? record.floor() : record.staged();
  if (generation.id() == 0) return Work::kServes;
  const auto& shards = LayoutOf(assignment, ShardCount(record)).shards();
  Work work = shards.empty() ? Work::kLoads : Work::kServes;
  for (const uint32_t shard : shards) {
    if (IsReady(node, generation, shard)) continue;
    if (HasFailed(node, generation, shard)) return Work::kFails;
    work = Work::kLoads;
  }
  return work;
}

bool TakesPart(const pb::Member& member) {
  return member.role() == pb::REPLICA && !member.draining() && member.has_release();
}

}  // namespace

std::vector<Machine> RollCall::Take(const pb::Record& record, const LiveNodes& nodes, Instant now,
                                    Plans& plans) {
  now_ = now;
  if (!began_) began_ = counted_until_ = first_join_ = last_join_ = now;
  const Duration elapsed = (now - counted_until_) / kStep * kStep;
  counted_until_ += elapsed;
  for (const auto& [name, node] : nodes) {
    if (BelongsTo(node, record.config())) Enroll(record, node, plans);
  }

  const Reach reach(nodes, record.config());
  std::vector<Machine> machines;
  for (auto entry = plans.begin(); entry != plans.end();) {
    auto& [name, plan] = *entry;
    const auto live = nodes.find(name);
    const bool listed = live != nodes.end() && BelongsTo(live->second, record.config());
    const pb::NodeStatus* node = listed && !live->second.member().draining() ? &live->second : nullptr;
    Seen& seen = seen_.try_emplace(name, Seen{plan.incarnation(), node != nullptr, now}).first->second;
    Machine machine = Judge(record, node, node != nullptr && !reach.MostFail(*node), elapsed, seen, plan);
    machine.drained =
        absl::c_linear_search(record.drained(), name) || absl::c_linear_search(record.drained(), plan.host());
    const bool missed = !machine.drained || !LayoutOf(plan.assignment(), ShardCount(record)).shards().empty();
    if (!listed && (!missed || now - seen.since >= kLostMemory)) {
      seen_.erase(name);
      entry = plans.erase(entry);
      continue;
    }
    const uint64_t version = node != nullptr ? node->member().assignment().version() : 0;
    seen.version = std::max(seen.version, version);
    machine.proven = machine.trusted && now - seen.since >= kReachKnownWithin && version == seen.version;
    if (plan.has_assignment()) machines.push_back(machine);
    ++entry;
  }
  return machines;
}

// A replica that starts again keeps its shards: those on its disk, or else those of its name.
void RollCall::Enroll(const pb::Record& record, const pb::NodeStatus& node, Plans& plans) {
  const pb::Member& member = node.member();
  if (member.draining() && !plans.contains(member.name())) return;
  pb::NodePlan& plan = plans[member.name()];
  if (plan.incarnation() != member.incarnation()) plan.clear_orders();
  plan.set_incarnation(member.incarnation());
  plan.set_role(member.role());
  plan.set_zone(member.zone());
  plan.set_host(member.host());
  plan.set_cores(member.cores());
  if (IsGateway(node) || !member.has_release()) plan.clear_assignment();
  if (!TakesPart(member)) return;
  if (!plan.has_assignment() && !IsDrained(record, member)) NoteJoin();
  // After etcd has gone back, one version may have been given twice.
  const pb::Assignment& followed = member.assignment();
  if (!plan.has_assignment() || plan.assignment().version() < followed.version() ||
      (plan.assignment().version() == followed.version() && followed.version() != 0)) {
    *plan.mutable_assignment() = followed;
  }
}

Machine RollCall::Judge(const pb::Record& record, const pb::NodeStatus* node, bool reachable,
                        Duration elapsed, Seen& seen, pb::NodePlan& plan) {
  const Work work = reachable ? WorkOf(record, *node, plan.assignment()) : Work::kFails;
  const bool working = work != Work::kFails;
  const bool changed = seen.incarnation != plan.incarnation() || seen.working != working;
  Duration lost = working ? 0s : elapsed;
  // One that flaps may never finish loading, but that shows only when it stops again.
  if (changed && seen.working && !seen.served && plan.returns() >= kFlaps)
    lost += std::chrono::ceil<std::chrono::seconds>(now_ - seen.since);
  if (changed) seen = {plan.incarnation(), working, now_};
  seen.served |= work == Work::kServes;
  if (!plan.has_assignment()) return {};

  if (changed && working) {
    plan.set_returns(std::min(plan.returns() + 1, kFlaps));
    if (plan.returns() < kFlaps) NoteJoin();
  }
  if (work == Work::kServes && now_ - seen.since >= kSteadyRun) plan.clear_returns();
  const bool flaps = plan.returns() >= kFlaps;
  const bool sound = flaps ? work == Work::kServes && now_ - seen.since >= kPlaceKeptFor : working;
  if (!sound) {
    plan.set_failed_seconds(std::min<Duration>((plan.failed_seconds() * 1s) + lost, kGivenUpWithSparesAfter) /
                            1s);
  } else if (work == Work::kServes && !flaps) {
    plan.clear_failed_seconds();
  }
  return {.node = node,
          .plan = &plan,
          .reachable = reachable,
          .sound = sound,
          .trusted = sound && !flaps && plan.failed_seconds() == 0,
          .failed_for = sound ? 0s : plan.failed_seconds() * 1s};
}

void RollCall::NoteJoin() {
  if (settled()) first_join_ = now_;
  last_join_ = now_;
}

bool RollCall::settled() const {
  return now_ - last_join_ >= std::clamp<Duration>(last_join_ - first_join_, kShortestLull, kLongestLull);
}

}  // namespace genpin
