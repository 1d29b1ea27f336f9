#include "simulation/fleet.h"

#include <algorithm>
#include <array>
#include <climits>
#include <deque>
#include <ranges>
#include <set>

#include "absl/algorithm/container.h"
#include "absl/strings/match.h"
#include "rollout/record/fleet/assignment.h"
#include "simulation/fleet_world.h"

namespace genpin::simulation {
namespace {

// In seconds.
constexpr int kStorm = 300;
constexpr int kTimeToHeal = 600;
constexpr int kTimeToRest = 150;
constexpr int kLongestOldView = 4;
constexpr int kBetweenOldViews = 20;

constexpr std::array<uint32_t, 3> kShardCounts = {4, 6, 12};

class Fleet final : FleetWorld {
 public:
  using FleetWorld::FleetWorld;

  FleetOutcome Play(bool old_views) {
    memory_ = kCatalogBytes * (Below(3) == 0 ? 5 : 20) / 4;
    width_ = 1 + Below(6);
    for (uint32_t count = (replicas() * (2 + Below(2))) + Below(4); count > 0; --count) JoinAnywhere();
    NewLeader();
    Publish(record.config().shards(), /*rollback_of=*/0);
    const uint32_t gap = 5 + Below(40);
    while (second_ < kStorm && outcome_.violation.empty()) {
      if (Below(gap) == 0) Disturb();
      if (canaries_ && Below(record.has_canary() ? 60 : 30) == 0) SteerCanary(record);
      if (old_views) PerhapsGoBack();
      Step();
    }
    Note("no more faults");
    Publish(kShardCounts[Below(3)], /*rollback_of=*/0);
    if (record.has_canary()) SteerCanary(record);
    outcome_.could_heal = CanHold(record.floor()) && CanHold(record.staged());
    // No operator accepts fewer copies: a fleet that can hold both generations must heal by itself.
    while (outcome_.could_heal && outcome_.violation.empty() && !Unhealed().empty()) {
      Step();
      if (second_ == kStorm + kTimeToHeal) Fail(Unhealed());
    }
    return outcome_;
  }

  FleetOutcome PlayWithCanaries(bool named, bool old_views) {
    if (named) NameFirstModel();
    canaries_ = machines_give_way_ = true;
    return Play(old_views);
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

  FleetOutcome PlayCrampedTrade() {
    memory_ = kCatalogBytes * 5 / 4;
    width_ = 2;
    JoinAnywhere();
    JoinAnywhere();
    NewLeader();
    Publish(2, /*rollback_of=*/0);
    Pass(kTimeToRest);
    Publish(2, /*rollback_of=*/0);
    leaderless_until_ = second_ + (2 * kTimeToRest);
    Pass(kTimeToRest);
    for (const FleetMachine& machine : machines_) {
      pb::Assignment& assignment = *plans_.at(machine.member().name()).mutable_assignment();
      pb::Assignment::Layout& layout = *assignment.mutable_layouts(0);
      layout.add_leaving(layout.shards(0));
      layout.set_shards(0, 1 - layout.shards(0));
      assignment.set_version(assignment.version() + 1);
    }
    Pass(kTimeToHeal);
    Fail(Unhealed());
    return outcome_;
  }

 private:
  struct View {
    int second = 0;
    pb::Record record;
    LiveNodes nodes;
    Plans plans;
  };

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

  FleetMachine& JoinAnywhere() { return Join(Below(3), memory_); }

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
        for (uint32_t count = 1 + Below(3); count > 0; --count) Afflict(JoinAnywhere(), shared);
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

  bool AsksForCopies() const {
    return absl::StrContains(models_.front().waiting_for, "to let spare copies make room");
  }

  // Any one machine could hold a floor, its predecessor, a canary and a staged generation, all whole.
  bool HasMemoryToSpare() const { return memory_ * 9 / 10 >= 4 * kCatalogBytes; }

  void Place() override {
    if (AsksForCopies() && HasMemoryToSpare()) Fail("a fleet with memory to spare asked to spend copies");
    if (second_ > old_view_until_) return FleetWorld::Place();
    placement_->Update(AllRecords(old_view_->record), old_view_->nodes, now, plans_);
  }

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
      return "a rollout never ended, and waits for " + models_.front().waiting_for;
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

  uint64_t memory_ = 0;  // of each machine
  bool canaries_ = false;
  std::deque<View> past_;
  const View* old_view_ = nullptr;
  int old_view_until_ = 0;
};

}  // namespace

FleetOutcome SimulateFleet(uint64_t seed, FleetBug bug, std::string* trace) {
  return Fleet(kShardCounts[seed % 3], 1 + (seed / 3 % 3), seed, bug, trace).Play(/*old_views=*/false);
}

FleetOutcome SimulateOldViews(uint64_t seed, FleetBug bug, std::string* trace) {
  return Fleet(kShardCounts[seed % 3], 1 + (seed / 3 % 3), seed, bug, trace).Play(/*old_views=*/true);
}

FleetOutcome SimulateFleetWithCanaries(uint64_t seed, bool named, std::string* trace) {
  return Fleet(kShardCounts[seed % 3], 1 + (seed / 3 % 3), seed, FleetBug::kNone, trace)
      .PlayWithCanaries(named, /*old_views=*/seed % 2 == 0);
}

FleetOutcome SimulateCrampedTrade(uint64_t seed, FleetBug bug, std::string* trace) {
  return Fleet(/*shards=*/2, /*replicas=*/1, seed, bug, trace).PlayCrampedTrade();
}

FleetOutcome SimulateMishap(uint64_t seed, Mishap mishap, std::string* trace) {
  // With two copies, a long absence rightly makes the sets fewer.
  const uint32_t replicas = mishap == Mishap::kSlowReboot ? 3 : 2 + (seed % 2);
  return Fleet(/*shards=*/48, replicas, seed, FleetBug::kNone, trace).Play(mishap);
}

}  // namespace genpin::simulation
