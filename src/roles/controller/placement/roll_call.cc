#include "roles/controller/placement/roll_call.h"

#include <algorithm>
#include <ranges>

#include "absl/algorithm/container.h"
#include "absl/container/flat_hash_set.h"
#include "rollout/record/fleet/assignment.h"

namespace genpin {
namespace {

using namespace std::chrono_literals;

// Failed time is counted in such steps, since each is a write to etcd.
constexpr std::chrono::seconds kStep = 5s;
// A replica that has come back so often, with no such run between, is flapping.
constexpr uint32_t kFlaps = 3;
constexpr Duration kSteadyRun = 60s;
// In place of kPlaceKeptFor, while each second costs partial answers.
constexpr Duration kLastCopyAwaitedFor = 10s;
constexpr Duration kCutOffAfter = 30s;

enum class Work : uint8_t { kFails, kLoads, kServes };

// Whether memory is taken by anything but its own shards of the floors.
bool MayGetRoom(const Records& records, const pb::NodeStatus& node, const pb::Assignment& assignment) {
  return absl::c_any_of(node.generations(), [&](const pb::GenerationStatus& held) {
    const auto& own = LayoutOf(assignment, ShardCount(held.generation(), records.config())).shards();
    return held.state() == pb::GenerationStatus::READY &&
           !(records.IsFloor(held.generation().id()) && absl::c_binary_search(own, held.shard()));
  });
}

bool FailsToServe(const Records& records, const pb::NodeStatus& node) {
  return absl::c_any_of(node.generations(), [&](const pb::GenerationStatus& held) {
    return held.state() != pb::GenerationStatus::READY && !held.problem().empty() &&
           (records.Serves(held.generation().id()) || records.IsNewcomer(held.generation().id()));
  });
}

Work WorkOf(const Records& records, const pb::NodeStatus& node, const pb::Assignment& assignment) {
  const pb::Record& record = records.Leading();
  // A staged generation that does not load is no reason to move what serves.
  const pb::GenerationRef& generation = record.floor().id() != 0 ? record.floor() : record.staged();
  if (generation.id() == 0) return Work::kServes;
  const auto& shards = LayoutOf(assignment, ShardCount(record)).shards();
  Work work = shards.empty() ? Work::kLoads : Work::kServes;
  bool short_of_memory = false;
  for (const uint32_t shard : shards) {
    if (IsReady(node, generation, shard)) continue;
    work = Work::kLoads;
    if (!HasFailed(node, generation, shard)) continue;
    short_of_memory = FindCopy(node, generation, shard)->short_of_memory();
    if (!short_of_memory) return Work::kFails;
  }
  return short_of_memory && (record.floor().id() == 0 || !MayGetRoom(records, node, assignment))
             ? Work::kFails
             : work;
}

bool TakesPart(const pb::Member& member) {
  return member.role() == pb::REPLICA && !member.draining() && member.has_release();
}

bool ServesAny(const pb::Record& record, const pb::NodeStatus& node) {
  return (record.floor().id() == 0 && !record.has_staged()) ||
         absl::c_any_of(node.generations(), [](const pb::GenerationStatus& held) {
           return held.state() == pb::GenerationStatus::READY;
         });
}

Duration FailedFor(const pb::NodePlan& plan) { return plan.failed_seconds() * 1s; }

// It is counted in the plan, since no one leader may last for a whole run.
void NoteSteadiness(Work work, bool changed, Duration elapsed, pb::NodePlan& plan) {
  const Duration run =
      changed || work == Work::kFails ? 0s : std::min((plan.steady_seconds() * 1s) + elapsed, kSteadyRun);
  if (work == Work::kServes && run == kSteadyRun) plan.clear_returns();
  plan.set_steady_seconds(plan.returns() == 0 ? 0 : run / 1s);
}

// A replica that starts again keeps its shards: those on its disk, or else those of its name. Returns whether
// it is one that the fleet was not counting on.
bool Enroll(const pb::NodeStatus& node, pb::NodePlan& plan) {
  const pb::Member& member = node.member();
  if (plan.incarnation() != member.incarnation()) plan.clear_orders();
  plan.set_incarnation(member.incarnation());
  plan.set_role(member.role());
  plan.set_zone(member.zone());
  plan.set_host(member.host());
  plan.set_cores(member.cores());
  if (IsGateway(node) || !member.has_release()) plan.clear_assignment();
  if (!TakesPart(member)) return false;
  const bool arrives = !plan.has_assignment() || plan.replaced();
  plan.clear_replaced();
  // After etcd has gone back, one version may have been given twice.
  const pb::Assignment& followed = member.assignment();
  if (!plan.has_assignment() || plan.assignment().version() < followed.version() ||
      (plan.assignment().version() == followed.version() && followed.version() != 0)) {
    *plan.mutable_assignment() = followed;
  }
  return arrives;
}

// The last to leave go first. Otherwise a fleet that has shrunk would always seem to have just done so.
void Replace(size_t arrivals, const std::vector<Machine>& machines) {
  std::vector<pb::NodePlan*> away;
  for (const Machine& machine : machines) {
    if (machine.node == nullptr && !machine.drained && !machine.plan->replaced())
      away.push_back(machine.plan);
  }
  std::ranges::stable_sort(away, {}, &pb::NodePlan::failed_seconds);
  for (pb::NodePlan* plan : std::views::take(away, arrivals)) plan->set_replaced(true);
}

// It begins with over half, and lasts until a quarter or fewer fail.
bool MostFail(const std::vector<Machine>& machines, bool did_before) {
  size_t working = 0;
  size_t failing = 0;
  for (const Machine& machine : machines) {
    if (machine.drained || machine.plan->replaced()) continue;
    if (machine.works() || FailedFor(*machine.plan) < kAwaitedFor) ++(machine.works() ? working : failing);
  }
  return (did_before ? 3 : 1) * failing > working;
}

Standing StandingOf(const Machine& machine, bool most_fail) {
  if (machine.works()) return Standing::kWorks;
  const Duration failed = FailedFor(*machine.plan);
  if (failed < (most_fail && machine.out_of_reach ? kAwaitedFor : kPlaceKeptFor)) return Standing::kPlaceKept;
  if (failed >= kAwaitedFor || machine.plan->replaced()) return Standing::kGivenUp;
  return failed < kExpectedFor ? Standing::kExpected : Standing::kAwaited;
}

// Those that are gone lose their places sooner if no other replica has one of their shards.
void HastenLostShards(uint64_t id, uint32_t shards, std::vector<Machine>& machines) {
  const auto is_late = [](const Machine& one) { return one.gone && one.standing == Standing::kPlaceKept; };
  if (absl::c_none_of(machines, is_late)) return;
  absl::flat_hash_set<uint32_t> held;
  for (const Machine& machine : machines) {
    if (machine.gone) continue;
    for (const uint32_t shard : HeldCopies(machine.plan->assignment(), id, shards)) held.insert(shard);
  }
  const auto is_held = [&](uint32_t shard) { return held.contains(shard); };
  for (Machine& machine : machines) {
    if (is_late(machine) && !absl::c_all_of(HeldCopies(machine.plan->assignment(), id, shards), is_held))
      machine.standing = Standing::kExpected;
  }
}

// Of one that etcd no longer lists. One that had been restarting may be back, and must then be known.
bool IsMissed(const Machine& machine, const pb::Record& record) {
  const pb::NodePlan& plan = *machine.plan;
  if (plan.replaced() && plan.returns() == 0) return FailedFor(plan) < kExpectedFor;
  return !machine.drained || !LayoutOf(plan.assignment(), ShardCount(record)).shards().empty();
}

}  // namespace

std::vector<Machine> RollCall::Take(const Records& records, const LiveNodes& nodes, const Reach& reach,
                                    Instant now, Plans& plans) {
  now_ = now;
  if (!began_) {
    began_ = now;
    counted_until_ = now - kStep;  // the step that the last leader had begun
  }
  const Duration steps = (now - counted_until_) / kStep * kStep;
  counted_until_ += steps;
  const bool none_serves = steps > 0s && !AnyServes(records.Leading(), nodes, reach);
  const size_t arrivals = EnrollAll(records, nodes, plans);

  const absl::flat_hash_set<std::string_view> drained(records.drained().begin(), records.drained().end());
  std::vector<Machine> machines;
  for (auto entry = plans.begin(); entry != plans.end();) {
    auto& [name, plan] = *entry;
    const auto live = nodes.find(name);
    const bool listed = live != nodes.end() && BelongsTo(live->second, records.config());
    const pb::NodeStatus* node = listed && !live->second.member().draining() ? &live->second : nullptr;
    Seen& seen = seen_.try_emplace(name, Seen{plan.incarnation(), node != nullptr, now}).first->second;
    const bool excused = none_serves && !plan.replaced();
    // It was merely among the first to be missed.
    if (excused && FailedFor(plan) < kExpectedFor) plan.clear_failed_seconds();
    Machine machine =
        Judge(records, node, node != nullptr && !reach.MostFail(*node), excused ? 0s : steps, seen, plan);
    machine.drained = drained.contains(name) || drained.contains(plan.host());
    if (!listed && (!IsMissed(machine, records.Leading()) || now - seen.since >= kLostMemory)) {
      seen_.erase(name);
      entry = plans.erase(entry);
      continue;
    }
    if (plan.has_assignment()) machines.push_back(machine);
    ++entry;
  }
  Replace(arrivals, machines);
  // Gateways find them again one by one, too.
  if (MostFail(machines, most_fail())) most_fail_until_ = now + kPlaceKeptFor;
  for (Machine& machine : machines) machine.standing = StandingOf(machine, most_fail());
  for (const pb::GenerationRef& generation : records.Serving())
    HastenLostShards(generation.id(), ShardCount(generation, records.config()), machines);
  return machines;
}

size_t RollCall::EnrollAll(const Records& records, const LiveNodes& nodes, Plans& plans) {
  const bool blank = std::ranges::none_of(std::views::values(plans), &pb::NodePlan::has_assignment);
  size_t arrivals = 0;
  for (const auto& [name, node] : nodes) {
    const pb::Member& member = node.member();
    if (!BelongsTo(node, records.config()) || (member.draining() && !plans.contains(member.name()))) continue;
    if (!Enroll(node, plans[member.name()])) continue;
    arrivals += records.IsDrained(member) ? 0 : 1;
    if (blank && !member.assignment().layouts().empty()) incomplete_until_ = now_ + kPlaceKeptFor;
  }
  return arrivals;
}

// Gateways take a replica that has just started to be in reach.
bool RollCall::AnyServes(const pb::Record& record, const LiveNodes& nodes, const Reach& reach) const {
  return absl::c_any_of(nodes, [&](const LiveNodes::value_type& entry) {
    const auto& [name, node] = entry;
    const auto seen = seen_.find(name);
    const bool just_started =
        seen != seen_.end() && (seen->second.incarnation != node.member().incarnation() ||
                                now_ - seen->second.since < kReachKnownWithin);
    return BelongsTo(node, record.config()) && TakesPart(node.member()) && !just_started &&
           !reach.MostFail(node) && ServesAny(record, node);
  });
}

Machine RollCall::Judge(const Records& records, const pb::NodeStatus* node, bool reachable, Duration elapsed,
                        Seen& seen, pb::NodePlan& plan) const {
  const Work work = reachable ? WorkOf(records, *node, plan.assignment()) : Work::kFails;
  const bool working = work != Work::kFails;
  const bool restarted = seen.incarnation != plan.incarnation();
  const bool changed = restarted || seen.working != working;
  // Gateways find out one by one whom they cannot reach. A step's grace lets them report most before the
  // first loses its place.
  const bool just_reported = node != nullptr && !reachable && (changed || now_ - seen.since < kStep);
  Duration lost = working || just_reported ? 0s : elapsed;
  // One that flaps may never finish loading, but that shows only when it stops again.
  if (changed && seen.working && !seen.served && plan.returns() >= kFlaps)
    lost += std::chrono::ceil<std::chrono::seconds>(now_ - seen.since);
  // What cut most replicas off says nothing about one whose process ran through it.
  const bool blameless = most_fail() && !restarted && !seen.reachable;
  if (changed)
    seen = {.incarnation = plan.incarnation(),
            .working = working,
            .since = now_,
            .out_of_reach_until = seen.out_of_reach_until};
  seen.reachable = reachable;
  if (node != nullptr) seen.out_of_reach_until = reachable ? Instant::min() : now_ + kPlaceKeptFor;
  seen.failing_since =
      node != nullptr && FailsToServe(records, *node) ? std::min(seen.failing_since, now_) : Instant::max();
  seen.served |= work == Work::kServes;
  if (!plan.has_assignment()) return {.plan = &plan};

  if (changed && working) plan.set_returns(blameless ? 0 : std::min(plan.returns() + 1, kFlaps));
  NoteSteadiness(work, changed, elapsed, plan);
  const bool flaps = plan.returns() >= kFlaps;
  const bool works = flaps ? work == Work::kServes && now_ - seen.since >= kPlaceKeptFor : working;
  if (!works) {
    plan.set_failed_seconds(std::min<Duration>(FailedFor(plan) + lost, kAwaitedFor) / 1s);
  } else if (work == Work::kServes && !flaps) {
    plan.clear_failed_seconds();
  }
  const uint64_t version = node != nullptr ? node->member().assignment().version() : 0;
  seen.version = std::max(seen.version, version);
  const bool trusted = works && !flaps && plan.failed_seconds() == 0;
  return {.node = node,
          .plan = &plan,
          .standing = works ? Standing::kWorks : Standing::kGivenUp,
          .reachable = reachable,
          .out_of_reach = now_ < seen.out_of_reach_until,
          .gone = node == nullptr && FailedFor(plan) >= kLastCopyAwaitedFor &&
                  now_ + (kPlaceKeptFor - kLastCopyAwaitedFor) >= seen.out_of_reach_until,
          .cut_off = !works && FailedFor(plan) >= kCutOffAfter,
          .trusted = trusted,
          .current = reachable && now_ - seen.since >= kReachKnownWithin && version == seen.version,
          .starting = !seen.served,
          .keeps_failing = works && seen.failing_since <= now_ - kLastCopyAwaitedFor};
}

}  // namespace genpin
