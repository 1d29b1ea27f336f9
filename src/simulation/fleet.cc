#include "simulation/fleet.h"

#include <algorithm>
#include <array>
#include <climits>
#include <deque>
#include <functional>
#include <ranges>
#include <set>

#include "absl/algorithm/container.h"
#include "absl/log/check.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "roles/controller/cutover/rollout.h"
#include "roles/controller/placement/placement.h"
#include "rollout/record/fleet/assignment.h"
#include "rollout/record/fleet/reach.h"
#include "rollout/record/fleet/readiness.h"
#include "simulation/fleet_machine.h"
#include "testing/sample_cluster.h"

namespace genpin::simulation {
namespace {

// In seconds.
constexpr int kStorm = 300;
constexpr int kTimeToHeal = 600;
constexpr int kTimeToRest = 150;
constexpr int kLease = 6;
constexpr int kReachReport = 3;
constexpr int kStuckLeader = 10;
constexpr int kLongestOldView = 4;
constexpr int kBetweenOldViews = 20;
// Nobody can be blamed for counting on a copy that failed so recently.
constexpr int kUnnoticed = kLease + 2;

constexpr std::array<uint32_t, 3> kShardCounts = {4, 6, 12};

class Fleet : SampleCluster {
 public:
  Fleet(uint32_t shards, uint32_t replicas, uint64_t seed, FleetBug bug, std::string* trace)
      : SampleCluster(shards, replicas), random_(seed), bug_(bug), trace_(trace) {}

  FleetOutcome Play(bool old_views) {
    memory_ = kCatalogBytes * (Below(3) == 0 ? 5 : 20) / 4;
    width_ = 1 + Below(6);
    for (uint32_t count = (replicas() * (2 + Below(2))) + Below(4); count > 0; --count) Join();
    NewLeader();
    Publish(record.config().shards(), /*rollback_of=*/0);
    const uint32_t gap = 5 + Below(40);
    while (second_ < kStorm && outcome_.violation.empty()) {
      if (Below(gap) == 0) Disturb();
      if (old_views) PerhapsGoBack();
      Step();
    }
    Note("no more faults");
    Publish(kShardCounts[Below(3)], /*rollback_of=*/0);
    outcome_.could_heal = CanHold(record.floor()) && CanHold(record.staged());
    while (outcome_.could_heal && outcome_.violation.empty() && !Unhealed().empty()) {
      Step();
      if (second_ == kStorm + kTimeToHeal) Fail(Unhealed());
    }
    return outcome_;
  }

  FleetOutcome Play(Mishap mishap) {
    memory_ = 5 * kCatalogBytes;
    width_ = 4 + Below(9);
    // At least a quarter of the machines are outside the first zone.
    const uint32_t count = (replicas() * (4 + Below(9))) + Below(2);
    const uint32_t outside = ((count + 3) / 4) + Below(count / 2);
    for (uint32_t index = 0; index < count; ++index) Join(index < outside ? 1 + Below(2) : 0, memory_);
    NewLeader();
    Publish(record.config().shards(), /*rollback_of=*/0);
    Pass(kTimeToRest);
    if (mishap == Mishap::kNone) Fail(SetInOneZone());

    FleetMachine& victim = machines_[Below(count)];
    const int share = std::ssize(HeldShards(victim.member().assignment(), record.config().shards()));
    outcome_.moves = 0;
    const int most = Strike(mishap, victim, share);
    Pass(kTimeToRest);
    if (outcome_.moves > most) Fail(absl::StrCat("it moved ", outcome_.moves, " copies, and not ", most));
    if (mishap != Mishap::kSmallSpare && !Unhealed().empty()) Fail(Unhealed());
    return outcome_;
  }

 private:
  struct View {
    int second = 0;
    pb::Record record;
    LiveNodes nodes;
    Plans plans;
  };

  void Pass(int seconds) {
    for (; seconds > 0; --seconds) Step();
  }

  // Returns how many copies it may move.
  int Strike(Mishap mishap, FleetMachine& victim, int share) {
    switch (mishap) {
      case Mishap::kNone:
        return 0;
      case Mishap::kQuickRestarts:
        for (int turn = 0; turn < 3; ++turn) {
          Afflict(victim, Trouble::kNone);
          Pass(20);
        }
        return 0;
      case Mishap::kSlowReboot:
        Afflict(victim, Trouble::kDead);
        Pass(90);
        Afflict(victim, Trouble::kNone);
        // A spare stands in and goes back, and each time up to three others move for the zones.
        return 8 * (share + 1);
      case Mishap::kBriefPartition:
        unheard_ = victim.member().name();
        Pass(kLease + 8);
        unheard_.clear();
        return 0;
      case Mishap::kSmallSpare:
        Join(/*zone=*/0, 3 * kCatalogBytes / record.config().shards());
        return 0;
      case Mishap::kCutOffGateway:
        gateway_cut_off_ = true;
        record.add_drained(victim.member().name());
        return INT_MAX;
    }
    return 0;
  }

  std::string SetInOneZone() const {
    std::map<std::vector<uint32_t>, std::set<std::string>> zones;
    for (const FleetMachine& machine : machines_)
      zones[HeldShards(machine.member().assignment(), ShardCount(record))].insert(machine.member().zone());
    const bool found = absl::c_any_of(zones, [](const auto& set) { return set.second.size() == 1; });
    return found ? "a set lies in one zone" : "";
  }

  uint32_t Below(size_t limit) { return random_() % limit; }
  size_t replicas() const { return record.config().replicas(); }
  void Note(std::string_view event) {
    if (trace_ != nullptr) absl::StrAppendFormat(trace_, "%4d %s\n", second_, event);
  }
  void Fail(std::string_view violation) {
    if (outcome_.violation.empty() && !violation.empty())
      outcome_.violation = absl::StrCat(violation, ", at second ", second_);
  }

  FleetMachine& Join() { return Join(Below(3), memory_); }
  FleetMachine& Join(uint32_t zone, uint64_t memory) {
    pb::Member member = SampleCluster(1, 1)
                            .AddReplica(absl::StrCat("m", machines_.size()), std::nullopt, absl::StrCat(zone))
                            .member();
    member.set_cores(1 + Below(2));
    Note(member.name() + " joins");
    return machines_.emplace_back(member, memory);
  }

  void Afflict(FleetMachine& machine, Trouble trouble) {
    constexpr std::array kNames = {"restarts", "dies", "is out of reach", "is full", "flaps"};
    Note(absl::StrCat(machine.member().name(), " ", kNames[static_cast<size_t>(trouble)]));
    machine.Suffer(trouble, second_);
  }

  void Publish(uint32_t shards, uint64_t rollback_of) {
    const uint64_t id = shard_counts.size() + 1;
    shard_counts[id] = shards;
    pb::Claim claim;
    claim.set_rollback_of(rollback_of);
    *claim.mutable_generation() = Generation(id);
    CHECK_OK(StageIn(record, claim, /*cost_accepted=*/true));
    Note(absl::StrFormat("generation %d of %d shards is staged", id, shards));
  }

  void NewLeader() {
    Note(absl::StrCat("a new leader, with a row width of ", width_));
    placement_.emplace(width_);
    rollout_ = {};
    last_well_ = second_;
  }

  void Disturb() {
    FleetMachine& any = machines_[Below(machines_.size())];
    const auto trouble = [&] { return static_cast<Trouble>(1 + Below(4)); };
    switch (Below(10)) {
      case 0:
        return Afflict(any, trouble());
      case 1:
        if (Below(2) == 0) any.WipeDisk();
        return Afflict(any, Trouble::kNone);
      case 2:
      case 3: {
        const Trouble shared = Below(2) == 0 ? trouble() : Trouble::kNone;
        for (uint32_t count = 1 + Below(3); count > 0; --count) Afflict(Join(), shared);
        return;
      }
      case 4:
        Note(any.member().name() + " is drained");
        return record.add_drained(any.member().name());
      case 5:
        return Publish(kShardCounts[Below(3)], /*rollback_of=*/0);
      case 6:
        return Publish(ShardCount(record.predecessor(), record.config()), record.predecessor().id());
      case 7:
        width_ = 1 + Below(6);
        return NewLeader();
      case 8:
        Note("etcd loses the plans");
        plans_.clear();
        return NewLeader();
      default:
        Note("all drains are undone");
        return record.clear_drained();
    }
  }

  void PerhapsGoBack() {
    if (second_ % 5 == 0) past_.push_back({second_, record, nodes, plans_});
    if (second_ < old_view_until_ + kBetweenOldViews || Below(kBetweenOldViews) != 0) return;
    old_view_ = &past_[Below(past_.size())];
    old_view_until_ = second_ + 1 + static_cast<int>(Below(kLongestOldView));
    const bool restored = Below(2) == 0;
    Note(absl::StrCat("the leader sees second ", old_view_->second, restored ? ", with its plans" : ""));
    if (restored) plans_ = old_view_->plans;
    if (Below(2) == 0) NewLeader();
  }

  // The controller acts on what was reported a second ago.
  void Step() {
    now = Instant() + std::chrono::seconds(++second_);
    Control();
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
      if (Usable(record.floor(), shard, second_ - kUnnoticed) < least)
        Fail(absl::StrCat("a move lowered the usable copies of shard ", shard));
    }
    Report();
  }

  void Report() {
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
      if (leases_[name] <= second_) nodes.erase(name);
      if (machine.out_of_reach_for(second_) >= kReachReport && bug_ != FleetBug::kReachUnseen &&
          nodes.contains(name))
        gateway.add_unreached(machine.member().incarnation());
    }
    if (!gateway_cut_off_) return;
    pb::NodeStatus& cut_off = nodes["cut off"] = gateway;
    cut_off.mutable_member()->set_name("cut off");
    for (const FleetMachine& machine : machines_) cut_off.add_unreached(machine.member().incarnation());
  }

  void Control() {
    if (bug_ == FleetBug::kNoMemory) {
      for (auto& [name, plan] : plans_) plan.clear_returns();
      if (second_ % kStuckLeader == 0) {
        for (auto& [name, plan] : plans_) plan.clear_failed_seconds();
      }
    }
    const Plans before = trace_ != nullptr ? plans_ : Plans();
    if (second_ <= old_view_until_) {
      placement_->Update(old_view_->record, old_view_->nodes, now, plans_);
    } else {
      placement_->Update(record, nodes, now, plans_);
    }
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
      busy = std::visit([this](const auto& step) { return Do(step); },
                        NextStep(record, nodes, {}, rollout_, now));
    }
    if (second_ - last_well_ > kStuckLeader) NewLeader();
  }

  // Each says whether there is more to do.
  bool Do(const step::Wait& step) {
    if (std::exchange(waiting_for_, step.text) != step.text) Note("waiting for " + step.text);
    if (step.reason != pb::WAIT_PROBE) last_well_ = second_;
    return false;
  }
  bool Do(const step::Rewrite& step) {
    const pb::Record before = std::exchange(record, step.record);
    record.set_epoch(random_());
    rollout_.Wrote(before, record);
    if (record.floor().id() == before.floor().id()) return true;
    ++outcome_.commits;
    committed_at_ = second_;
    commit_quorum_ = KeepingSpares(InReach(nodes, before.config()), before);
    if (Fewest(record.floor(), second_ - kUnnoticed) == 0) Fail("a cutover left a shard no usable copy");
    return true;
  }
  bool Do(const step::WriteMarker& step) {
    rollout_.marks.push_back({step.fence, now});
    return true;
  }
  bool Do(const step::Probe& step) {
    rollout_.staged.probe = {now, now};
    for (const FleetMachine& machine : machines_) {
      const std::string& name = machine.member().name();
      if (machine.running() && std::ranges::count(step.nodes, name, &pb::Member::name) > 0)
        rollout_.staged.probe->replies[name] = machine.Status(record);
    }
    rollout_.staged.probe->replies["gateway"] = nodes.at("gateway");
    return true;
  }
  bool Do(const step::Clear& /*step*/) {
    rollout_.staged.verdict = Verdict::kCleared;
    return true;
  }
  bool Do(const step::ReadProfiles& /*step*/) {
    rollout_.staged.profiles.emplace();
    return true;
  }

  size_t Usable(const pb::GenerationRef& generation, uint32_t shard, int since) const {
    return absl::c_count_if(
        machines_, [&](const FleetMachine& one) { return one.Usable(generation.id(), shard, since); });
  }
  size_t Fewest(const pb::GenerationRef& generation, int since) const {
    size_t fewest = SIZE_MAX;
    for (uint32_t shard = 0; shard < ShardCount(generation, record.config()); ++shard)
      fewest = std::min(fewest, Usable(generation, shard, since));
    return fewest;
  }
  bool Works(const FleetMachine& machine) const {
    return machine.trouble() == Trouble::kNone && !IsDrained(record, machine.member());
  }
  size_t Working() const { return absl::c_count_if(machines_, std::bind_front(&Fleet::Works, this)); }

  // In rows, with room for two generations and a tenth to spare.
  bool CanHold(const pb::GenerationRef& generation) const {
    const uint64_t shards = ShardCount(generation, record.config());
    const uint64_t room = memory_ * 9 / 10 / (2 * kCatalogBytes / shards);
    // A drained machine may be serving the spare copy, which a cutover must not spend.
    const size_t least = record.drained().empty() ? 1 : std::min<size_t>(2, replicas());
    return Working() >= least && room * std::max<size_t>(1, Working() / replicas()) >= shards;
  }

  // Empty once all is well.
  std::string Unhealed() const {
    if (record.has_staged() || record.acknowledged() < record.floor().id())
      return "a rollout never ended, and waits for " + waiting_for_;
    if (Fewest(record.floor(), second_) < std::min(replicas(), Working()))
      return "a shard never regained its copies";
    if (Working() < replicas()) return "";
    std::map<std::vector<uint32_t>, size_t> sets;
    for (const FleetMachine& machine : machines_) {
      const std::vector<uint32_t> held = HeldShards(machine.member().assignment(), ShardCount(record));
      if (Works(machine)) ++sets[held];
      if (machine.trouble() == Trouble::kNone && Works(machine) == held.empty())
        return "a machine stayed idle, or undrained";
    }
    size_t shards = 0;
    for (const auto& [held, members] : sets)
      shards += members >= replicas() ? held.size() : ShardCount(record) + 1;
    return shards == ShardCount(record) ? "" : "the rows stayed broken";
  }

  std::mt19937_64 random_;
  const FleetBug bug_;
  std::string* const trace_;
  int second_ = 0;
  uint64_t memory_ = 0;  // of each machine
  uint32_t width_ = 0;
  std::deque<FleetMachine> machines_;
  std::map<std::string, int> leases_;
  std::string unheard_;  // the machine that does not reach etcd
  bool gateway_cut_off_ = false;
  Plans plans_;
  std::deque<View> past_;
  const View* old_view_ = nullptr;
  int old_view_until_ = 0;
  std::optional<Placement> placement_;
  RolloutMemory rollout_;
  std::string waiting_for_;
  int last_well_ = 0;
  int committed_at_ = 0;
  Quorum commit_quorum_;
  FleetOutcome outcome_;
};

}  // namespace

FleetOutcome SimulateFleet(uint64_t seed, FleetBug bug, std::string* trace) {
  return Fleet(kShardCounts[seed % 3], 1 + (seed / 3 % 3), seed, bug, trace).Play(/*old_views=*/false);
}

FleetOutcome SimulateOldViews(uint64_t seed, FleetBug bug, std::string* trace) {
  return Fleet(kShardCounts[seed % 3], 1 + (seed / 3 % 3), seed, bug, trace).Play(/*old_views=*/true);
}

FleetOutcome SimulateMishap(uint64_t seed, Mishap mishap, std::string* trace) {
  // With two copies, a long absence rightly makes the sets fewer.
  const uint32_t replicas = mishap == Mishap::kSlowReboot ? 3 : 2 + (seed % 2);
  return Fleet(/*shards=*/48, replicas, seed, FleetBug::kNone, trace).Play(mishap);
}

}  // namespace genpin::simulation
