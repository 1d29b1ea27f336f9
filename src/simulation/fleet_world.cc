#include "simulation/fleet_world.h"

#include <algorithm>
#include <array>
#include <functional>
#include <ranges>

#include "absl/algorithm/container.h"
#include "absl/log/check.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "rollout/record/fleet/assignment.h"
#include "rollout/record/fleet/reach.h"

namespace genpin::simulation {
namespace {

// In seconds.
constexpr int kReachReport = 3;
constexpr int kStuckLeader = 10;

}  // namespace

void FleetWorld::Pass(int seconds) {
  for (; seconds > 0; --seconds) Step();
}

void FleetWorld::Note(std::string_view event) {
  if (trace_ != nullptr) absl::StrAppendFormat(trace_, "%4d %s\n", second_, event);
}

void FleetWorld::Fail(std::string_view violation) {
  if (outcome_.violation.empty() && !violation.empty())
    outcome_.violation = absl::StrCat(violation, ", at second ", second_);
}

FleetMachine& FleetWorld::Join(uint32_t zone, uint64_t memory) {
  pb::Member member = SampleCluster(1, 1)
                          .AddReplica(absl::StrCat("m", machines_.size()), std::nullopt, absl::StrCat(zone))
                          .member();
  member.set_cores(1 + Below(2));
  Note(member.name() + " joins");
  return machines_.emplace_back(member, memory);
}

void FleetWorld::Afflict(FleetMachine& machine, Trouble trouble) {
  constexpr std::array kNames = {"restarts", "dies", "is out of reach", "is full", "flaps"};
  Note(absl::StrCat(machine.member().name(), " ", kNames[static_cast<size_t>(trouble)]));
  machine.Suffer(trouble, second_);
}

void FleetWorld::Publish(uint32_t shards, uint64_t rollback_of) {
  const uint64_t id = shard_counts.size() + 1;
  shard_counts[id] = shards;
  pb::Claim claim;
  claim.set_rollback_of(rollback_of);
  *claim.mutable_generation() = Generation(id);
  CHECK_OK(StageIn(record, claim, /*cost_accepted=*/true));
  Note(absl::StrFormat("generation %d of %d shards is staged", id, shards));
}

void FleetWorld::NewLeader() {
  Note(absl::StrCat("a new leader, with a row width of ", width_));
  placement_.emplace(width_);
  rollout_ = {};
  last_well_ = second_;
}

void FleetWorld::Step() {
  now = Instant() + std::chrono::seconds(++second_);
  if (second_ > leaderless_until_) Control();
  std::vector<uint32_t> dropped;
  for (FleetMachine& machine : machines_) {
    const auto held = [&] { return HeldShards(machine.member().assignment(), ShardCount(record)); };
    const std::vector<uint32_t> before = held();
    const Plans none;
    const Plans& plans = machine.member().name() == unheard_ ? none : plans_;
    absl::c_copy(machine.Step(record, plans, second_, random_), std::back_inserter(dropped));
    for (const uint32_t shard : held()) outcome_.moves += absl::c_binary_search(before, shard) ? 0 : 1;
  }
  for (const uint32_t shard : dropped) {
    ++outcome_.drops;
    // An order from just before the commit was about a staged copy, which the commit must not have counted.
    const size_t least = std::min(replicas(), second_ == committed_at_ ? commit_quorum_[shard] : SIZE_MAX);
    if (Usable(record.floor(), shard, Unnoticed()) < least)
      Fail(absl::StrCat("a move lowered the usable copies of shard ", shard));
  }
  Report();
}

void FleetWorld::Report() {
  pb::NodeStatus& gateway = AddGateway("gateway");
  gateway.mutable_member()->set_incarnation(0);
  for (const uint64_t id : {record.floor().id(), record.staged().id()}) {
    if (id != 0) Set("gateway", id, pb::GenerationStatus::READY);
  }
  for (const FleetMachine& machine : machines_) {
    const std::string& name = machine.member().name();
    if (machine.running() && name != unheard_) {
      pb::NodeStatus& node = nodes[name] = machine.Status(record);
      leases_[name] = second_ + kLease;
      for (pb::GenerationStatus& held : *node.mutable_generations()) {
        if (bug_ == FleetBug::kProblemsUnseen) held.clear_problem();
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

void FleetWorld::Place() { placement_->Update(Records(record), nodes, now, plans_); }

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
      Note(absl::StrFormat("  %s has %s of %d, and leaves %s", name, absl::StrJoin(layout.shards(), ","),
                           layout.shard_count(), absl::StrJoin(layout.leaving(), ",")));
    }
  }
  for (bool busy = true; busy;) {
    rollout_.Observe(record, nodes, now);
    busy =
        std::visit([this](const auto& step) { return Do(step); }, NextStep(record, nodes, {}, rollout_, now));
  }
  if (second_ - last_well_ > kStuckLeader) NewLeader();
}

bool FleetWorld::Do(const step::Wait& step) {
  if (std::exchange(waiting_for_, step.text) != step.text) Note("waiting for " + step.text);
  if (step.reason != pb::WAIT_PROBE) last_well_ = second_;
  return false;
}

bool FleetWorld::Do(const step::Rewrite& step) {
  const pb::Record before = std::exchange(record, step.record);
  record.set_epoch(random_());
  rollout_.Wrote(before, record);
  if (record.floor().id() == before.floor().id()) return true;
  ++outcome_.commits;
  committed_at_ = second_;
  commit_quorum_ = KeepingSpares(InReach(nodes, before.config()), before);
  if (Fewest(record.floor(), Unnoticed()) == 0) Fail("a cutover left a shard no usable copy");
  return true;
}

bool FleetWorld::Do(const step::WriteMarker& step) {
  rollout_.marks.push_back({step.fence, now});
  return true;
}

bool FleetWorld::Do(const step::Probe& step) {
  rollout_.staged.probe = {now, now};
  for (const FleetMachine& machine : machines_) {
    const std::string& name = machine.member().name();
    if (machine.running() && std::ranges::count(step.nodes, name, &pb::Member::name) > 0)
      rollout_.staged.probe->replies[name] = machine.Status(record);
  }
  rollout_.staged.probe->replies["gateway"] = nodes.at("gateway");
  return true;
}

bool FleetWorld::Do(const step::Clear& /*step*/) {
  rollout_.staged.verdict = Verdict::kCleared;
  return true;
}

bool FleetWorld::Do(const step::ReadProfiles& /*step*/) {
  rollout_.staged.profiles.emplace();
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
