#include "simulation/fleet_world.h"

#include <algorithm>
#include <array>
#include <functional>
#include <ranges>
#include <set>

#include "absl/algorithm/container.h"
#include "absl/log/check.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "rollout/record/canary.h"
#include "rollout/record/fleet/assignment.h"
#include "rollout/record/fleet/reach.h"

namespace genpin::simulation {
namespace {

// In seconds.
constexpr int kReachReport = 3;
constexpr int kStuckLeader = 10;
constexpr int kPlanArrives = 3;

}  // namespace

void FleetWorld::Pass(int seconds) {
  for (; seconds > 0; --seconds) Step();
}

void FleetWorld::Note(std::string_view event) {
  if (trace_ != nullptr) absl::StrAppendFormat(trace_, "%4d %s\n", second_, event);
}

void FleetWorld::Fail(std::string_view violation) {
  if (!outcome_.violation.empty() || violation.empty()) return;
  outcome_.violation = absl::StrCat(violation, ", at second ", second_);
  for (const auto& [name, node] : nodes) {
    std::map<uint64_t, std::string> shards;
    for (const pb::GenerationStatus& held : node.generations())
      absl::StrAppend(&shards[held.generation().id()], " ", held.shard(),
                      held.state() == pb::GenerationStatus::READY ? "" : "?");
    Note(absl::StrCat("at the end, ", name, " has ", absl::StrJoin(shards, "; ", absl::PairFormatter(":"))));
  }
}

FleetMachine& FleetWorld::Join(uint32_t zone, uint64_t memory) {
  pb::Member member = SampleCluster(1, 1)
                          .AddReplica(absl::StrCat("m", machines_.size()), std::nullopt, absl::StrCat(zone))
                          .member();
  member.set_cores(1 + Below(2));
  Note(member.name() + " joins");
  return machines_.emplace_back(member, memory, sizes_, machines_give_way_);
}

void FleetWorld::Afflict(FleetMachine& machine, Trouble trouble) {
  constexpr std::array kNames = {"restarts", "dies", "is out of reach", "is full", "flaps"};
  Note(absl::StrCat(machine.member().name(), " ", kNames[static_cast<size_t>(trouble)]));
  machine.Suffer(trouble, second_);
}

void FleetWorld::NameFirstModel() {
  models_.front().name = *ModelName::Parse("named");
  idle_default_ = record;
}

void FleetWorld::AddModel(std::string_view name) {
  models_.push_back({*ModelName::Parse(name), other_records_.emplace_back(record)});
}

Records FleetWorld::AllRecords(const pb::Record& first) {
  const ModelName& name = models_.front().name;
  Records records(name.is_default() ? first : idle_default_);
  if (!name.is_default()) {
    named_first_ = first;
    named_first_.clear_drained();
    *idle_default_.mutable_drained() = first.drained();
    records.Add(name, named_first_);
  }
  for (const Model& model : std::views::drop(models_, 1)) records.Add(model.name, model.record);
  return records;
}

pb::Claim FleetWorld::NextClaim(uint32_t shards, uint64_t rollback_of) {
  const uint64_t id = shard_counts.size() + 1;
  shard_counts[id] = shards;
  pb::Claim claim;
  claim.set_rollback_of(rollback_of);
  *claim.mutable_generation() = Generation(id);
  return claim;
}

void FleetWorld::Publish(pb::Record& in, uint32_t shards, uint64_t rollback_of, uint64_t bytes) {
  if (in.has_canary()) return;
  const pb::Claim claim = NextClaim(shards, rollback_of);
  sizes_[claim.generation().manifest()] = bytes;
  CHECK_OK(StageIn(in, claim, /*cost_accepted=*/true));
  Note(absl::StrFormat("generation %d of %d shards and %d bytes is staged over %d%s", claim.generation().id(),
                       shards, bytes, in.floor().id(), rollback_of == 0 ? "" : ", as a rollback"));
}

void FleetWorld::SteerCanary(pb::Record& in) {
  if (!in.has_canary()) {
    if (!in.has_staged() || in.floor().id() == 0 || StagedIsRollback(in)) return;
    Note(absl::StrCat("generation ", in.staged().id(), " is to be a canary"));
    return in.mutable_staged_terms()->set_percent(10);
  }
  const bool promoted = Below(2) == 0 && OrderPromotion(in).ok();
  if (!promoted) OrderRetreat(in, "the story says so");
  Note(absl::StrCat("canary ", in.canary().generation().id(), promoted ? " is promoted" : " retreats"));
}

void FleetWorld::NewLeader() {
  Note(absl::StrCat("a new leader, with a row width of ", width_));
  placement_.emplace(width_);
  for (Model& model : models_) {
    model.rollout = {};
    model.last_well = second_;
  }
}

void FleetWorld::Step() {
  now = Instant() + std::chrono::seconds(++second_);
  if (second_ > leaderless_until_) Control();
  const Records records = AllRecords(record);
  std::vector<std::pair<const FleetMachine*, FleetMachine::Key>> dropped;
  for (FleetMachine& machine : machines_) {
    const auto held = [&] { return HeldShards(machine.member().assignment(), ShardCount(record)); };
    const std::vector<uint32_t> before = held();
    const Plans none;
    const Plans& plans = machine.member().name() == unheard_ ? none : plans_;
    for (const FleetMachine::Key& key : machine.Step(records, plans, second_, random_))
      dropped.emplace_back(&machine, key);
    for (const uint32_t shard : held()) outcome_.moves += absl::c_binary_search(before, shard) ? 0 : 1;
  }
  NoteReasonsToSpend();
  // A spare may be spent just after a move that counted on it, and both plans arrive in the same second.
  std::multiset<FleetMachine::Key> spent;
  for (const auto& [machine, key] : dropped) {
    if (MaySpendSpares(*machine)) spent.insert(key);
  }
  for (const auto& [machine, key] : dropped)
    CheckDrop(*machine, key.first, key.second, MaySpendSpares(*machine) ? 0 : spent.count(key));
  Report();
}

void FleetWorld::NoteReasonsToSpend() {
  for (const Model& model : models_) {
    if (model.record.fewer_copies_accepted()) last_reason_to_spend_ = second_;
  }
  // Only with canaries or further models may a shard that has no copy find no memory free.
  for (const pb::GenerationRef& generation : AllRecords(record).Serving()) {
    if (machines_give_way_ && Fewest(generation, second_) == 0) last_reason_to_spend_ = second_;
  }
}

bool FleetWorld::MaySpendSpares(const FleetMachine& machine) const {
  return last_reason_to_spend_ >= second_ - kPlanArrives && machine.LackedMemory(second_ - kPlanArrives);
}

void FleetWorld::CheckDrop(const FleetMachine& machine, uint64_t id, uint32_t shard, size_t spent_after) {
  for (const Model& model : models_) {
    const pb::Canary& canary = model.record.canary();
    if (id != model.record.floor().id() &&
        (id != canary.generation().id() || canary.course() == pb::Canary::RETREAT))
      continue;
    ++outcome_.drops;
    // An order from just before the commit was about a staged copy, which the commit must not have counted.
    const bool just_committed = second_ == model.committed_at && id == model.committed;
    size_t least = std::min(replicas(), just_committed ? model.commit_quorum[shard] : SIZE_MAX);
    const size_t left = Usable(Generation(id), shard, Unnoticed()) + spent_after;
    if (left < least && MaySpendSpares(machine)) {
      ++outcome_.spares_spent;
      least = 1;
    }
    if (left < least) {
      Fail(absl::StrFormat("a move lowered the usable copies of shard %d of generation %d to %d, on %s",
                           shard, id, left, machine.member().name()));
    }
  }
}

void FleetWorld::Report() {
  pb::NodeStatus& gateway = AddGateway("gateway");
  gateway.mutable_member()->set_incarnation(0);
  const Records records = AllRecords(record);
  for (const pb::GenerationRef& generation : records.Wanted()) {
    if (generation.id() != 0)
      *Set("gateway", generation.id(), pb::GenerationStatus::READY).mutable_generation() = generation;
  }
  for (const FleetMachine& machine : machines_) {
    const std::string& name = machine.member().name();
    if (machine.running() && name != unheard_) {
      pb::NodeStatus& node = nodes[name] = machine.Status(records);
      leases_[name] = second_ + kLease;
      for (pb::GenerationStatus& held : *node.mutable_generations()) {
        if (bug_ != FleetBug::kProblemsUnseen) break;
        held.clear_problem();
        held.clear_short_of_memory();
      }
    }
    if (leases_[name] <= second_ || machine.stopped_in_good_order()) nodes.erase(name);
    const int lag =
        machine.was_reached() ? static_cast<int>(machine.member().incarnation() % reach_checks_) : 0;
    if (machine.out_of_reach_for(second_) >= kReachReport + lag && bug_ != FleetBug::kReachUnseen &&
        nodes.contains(name))
      gateway.add_unreached(machine.member().incarnation());
  }
  if (!gateway_cut_off_) return;
  pb::NodeStatus& cut_off = nodes["cut off"] = gateway;
  cut_off.mutable_member()->set_name("cut off");
  for (const FleetMachine& machine : machines_) cut_off.add_unreached(machine.member().incarnation());
}

void FleetWorld::Place() { placement_->Update(AllRecords(record), nodes, now, plans_); }

void FleetWorld::Control() {
  if (bug_ == FleetBug::kNoMemory) {
    for (auto& [name, plan] : plans_) plan.clear_returns();
    if (second_ % kStuckLeader == 0) {
      for (auto& [name, plan] : plans_) plan.clear_failed_seconds();
    }
  }
  const Plans before = trace_ != nullptr ? plans_ : Plans();
  Place();
  for (pb::NodePlan& plan : std::views::values(plans_)) {
    if (bug_ == FleetBug::kDropsUnnamed) plan.clear_let_go();
    if (bug_ == FleetBug::kNeverCramped) plan.clear_cramped_for();
  }
  for (const auto& [name, plan] : before) {
    const auto after = plans_.find(name);
    if (after == plans_.end() || after->second.assignment().version() == plan.assignment().version())
      continue;
    for (const pb::Assignment::Layout& layout : after->second.assignment().layouts()) {
      std::string waived;
      for (const pb::Member::Ready& one : layout.waived())
        absl::StrAppend(&waived, ", without ", one.generation(), ":", absl::StrJoin(one.shards(), ","));
      Note(absl::StrFormat("  %s has %s of %d, and leaves %s%s", name, absl::StrJoin(layout.shards(), ","),
                           layout.shard_count(), absl::StrJoin(layout.leaving(), ","), waived));
    }
  }
  for (Model& model : models_) Roll(model);
}

void FleetWorld::Roll(Model& model) {
  *model.record.mutable_drained() = record.drained();
  LiveNodes narrowed = model.name.is_default() ? LiveNodes() : nodes;
  for (auto& [name, node] : narrowed) NarrowTo(model.name, node);
  const LiveNodes& seen = model.name.is_default() ? nodes : narrowed;
  for (bool busy = true; busy;) {
    model.rollout.Observe(model.record, seen, now);
    busy = std::visit([&](const auto& step) { return this->Do(model, step); },
                      NextStep(model.record, seen, {}, model.rollout, now));
  }
  if (second_ - model.last_well > kStuckLeader) NewLeader();
}

bool FleetWorld::Do(Model& model, const step::Wait& step) {
  if (std::exchange(model.waiting_for, step.text) != step.text) Note("waiting for " + step.text);
  if (step.reason != pb::WAIT_PROBE) model.last_well = second_;
  return false;
}

bool FleetWorld::Do(Model& model, const step::Rewrite& step) {
  const pb::Record before = std::exchange(model.record, step.record);
  model.record.set_epoch(random_());
  model.rollout.Wrote(before, model.record);
  const bool opened = model.record.has_canary() && !before.has_canary();
  if (model.record.floor().id() == before.floor().id() && !opened) return true;
  ++(opened ? outcome_.canaries : outcome_.commits);
  model.committed_at = second_;
  model.committed = before.staged().id();
  model.commit_quorum = KeepingSpares(InReach(nodes, before.config()), before);
  if (Fewest(before.staged(), Unnoticed()) == 0) Fail("a cutover left a shard no usable copy");
  return true;
}

bool FleetWorld::Do(Model& model, const step::WriteMarker& step) {
  model.rollout.marks.push_back({step.fence, now});
  return true;
}

bool FleetWorld::Do(Model& model, const step::Probe& step) {
  model.rollout.staged.probe = {now, now};
  LiveNodes& replies = model.rollout.staged.probe->replies;
  const Records records = AllRecords(record);
  for (const FleetMachine& machine : machines_) {
    const std::string& name = machine.member().name();
    if (machine.running() && std::ranges::count(step.nodes, name, &pb::Member::name) > 0)
      replies[name] = machine.Status(records);
  }
  replies["gateway"] = nodes.at("gateway");
  return true;
}

bool FleetWorld::Do(Model& model, const step::Clear& /*step*/) {
  model.rollout.staged.verdict = Verdict::kCleared;
  return true;
}

bool FleetWorld::Do(Model& model, const step::Retreat& /*step*/) {
  pb::Record next = model.record;
  pb::Claim claim = NextClaim(next.floor().shards(), next.floor().id());
  claim.mutable_generation()->set_manifest(next.floor().manifest());
  CHECK_OK(StageRetreat(next, claim));
  Note(absl::StrCat("generation ", next.staged().id(), " is the retreat"));
  return Do(model, step::Rewrite{next});
}

bool FleetWorld::Do(Model& model, const step::ReadProfiles& /*step*/) {
  model.rollout.staged.profiles.emplace();
  return true;
}

int FleetWorld::Unnoticed() const {
  return second_ - std::max(kLease, kReachReport + static_cast<int>(reach_checks_)) - 2;
}

size_t FleetWorld::Usable(const pb::GenerationRef& generation, uint32_t shard, int since) const {
  return absl::c_count_if(machines_,
                          [&](const FleetMachine& one) { return one.Usable(generation.id(), shard, since); });
}

size_t FleetWorld::Fewest(const pb::GenerationRef& generation, int since) const {
  size_t fewest = SIZE_MAX;
  for (uint32_t shard = 0; shard < ShardCount(generation, record.config()); ++shard)
    fewest = std::min(fewest, Usable(generation, shard, since));
  return fewest;
}

bool FleetWorld::Works(const FleetMachine& machine) const {
  return machine.trouble() == Trouble::kNone && !IsDrained(record, machine.member());
}

size_t FleetWorld::Working() const {
  return absl::c_count_if(machines_, std::bind_front(&FleetWorld::Works, this));
}

}  // namespace genpin::simulation
