#include "simulation/fleet_churn.h"

#include <algorithm>
#include <climits>
#include <ranges>

#include "absl/algorithm/container.h"
#include "base/threads.h"
#include "rollout/record/fleet/assignment.h"
#include "simulation/fleet_world.h"

namespace genpin::simulation {
namespace {

constexpr uint32_t kShards = 48;
constexpr uint32_t kWidth = 16;

// In seconds.
constexpr int kChurnEvery = 3;
constexpr int kRestartTakes = 2;
constexpr int kLoadTakes = 4;
constexpr int kElectionTakes = 3;
constexpr int kLeaderLasts = 60;  // on average
constexpr int kLongOutage = 400;

// The bounds, in seconds too. Each leaves time for an election.
constexpr int kSeatedWithin = 5;
constexpr int kServedWithin = 30;
constexpr int kDrainedWithin = 30;  // besides the time to load
constexpr int kRolledOutWithin = 120;
constexpr int kEvenWithin = 90;
constexpr int kFewerSetsWithin = 400;

using Shards = std::vector<uint32_t>;

class ChurningFleet final : FleetWorld {
 public:
  ChurningFleet(uint64_t seed, ChurnStory story, std::string* trace)
      : FleetWorld(kShards, 2 + (seed % 2), seed, FleetBug::kNone, trace), story_(story) {}

  ChurnOutcome Play() {
    width_ = story_.upheaval == Upheaval::kWiderRows ? kWidth / 4 : kWidth;
    reach_checks_ = 20;
    // So slow that under churn, a large set always has a member that is loading.
    if (story_.upheaval == Upheaval::kDrain) load_takes_ += static_cast<int>(story_.machines / 8);
    for (uint32_t index = 0; index < story_.machines; ++index) Add(index % 3);
    NewLeader();
    Publish(kShards, /*rollback_of=*/0);
    Pass(kServedWithin + load_takes_);
    for (size_t index = 0; index < machines_.size(); ++index) known_[index].owned = Owned(machines_[index]);
    excused_until_ = second_;
    Strike();
    result_.violation = outcome_.violation;
    result_.mean_turn /= turns_;
    return result_;
  }

 private:
  // Of the machine with the same index.
  struct Known {
    int joined = 0;
    Shards owned;
  };

  void Strike() {
    switch (story_.upheaval) {
      case Upheaval::kNone:
        Run(2 * kEvenWithin);
        return LimitMoves(0);
      case Upheaval::kRollout:
        Publish(kShards, /*rollback_of=*/0);
        return Await("the rollout's end", kRolledOutWithin, [&] { return record.acknowledged() == 2; });
      case Upheaval::kLostSet:
        for (FleetMachine* machine : Staying()) {
          if (Holds(machine->member().assignment(), kShards, 0)) Afflict(*machine, Trouble::kDead);
        }
        return AwaitRows();
      case Upheaval::kLostZone:
        return LoseAZone();
      case Upheaval::kDoubled:
        for (uint32_t index = 0; index < story_.machines; ++index) Add(index % 3);
        return AwaitRows();
      case Upheaval::kHalved:
      case Upheaval::kQuartered:
        for (FleetMachine* machine : Any(story_.machines * (story_.upheaval == Upheaval::kHalved ? 2 : 3) / 4))
          Afflict(*machine, Trouble::kDead);
        return AwaitRows();
      case Upheaval::kDrain:
        return Drain();
      case Upheaval::kNarrowerRows:
      case Upheaval::kWiderRows:
        width_ = story_.upheaval == Upheaval::kWiderRows ? kWidth : kWidth / 4;
        NewLeader();
        return AwaitRows();
      case Upheaval::kFirewall:
      case Upheaval::kStarvedGateway:
        return CutOff();
    }
  }

  void LoseAZone() {
    std::vector<FleetMachine*> zone = Staying();
    std::erase_if(zone, [](const FleetMachine* machine) { return machine->member().zone() != "0"; });
    for (FleetMachine* machine : zone) Afflict(*machine, Trouble::kDead);
    Run(50);
    for (FleetMachine* machine : zone) Afflict(*machine, Trouble::kNone);
    AwaitRows();
  }

  void Drain() {
    Run(load_takes_);
    const std::vector<FleetMachine*> drained = Any(story_.machines / 8);
    for (const FleetMachine* machine : drained) record.add_drained(machine->member().name());
    // A successor may be stopped just before it is ready.
    Await("the drain's end", kDrainedWithin + (2 * load_takes_), [&] {
      return absl::c_all_of(drained, [](const FleetMachine* machine) {
        return HeldShards(machine->member().assignment(), kShards).empty();
      });
    });
    AwaitRows();
  }

  void CutOff() {
    const size_t before = AssignedCopies();
    // No move could help, so none is owed.
    excused_until_ = second_ + kLongOutage;
    while (second_ < excused_until_ + kServedWithin && outcome_.violation.empty()) {
      for (FleetMachine* machine : Staying()) {
        const bool cut = machine->trouble() == Trouble::kUnreachable;
        const bool starved = story_.upheaval == Upheaval::kStarvedGateway;
        if (second_ >= excused_until_ ? Below(2) == 0 : starved && Below(40) == 0) {
          machine->ComeIntoReach();
        } else if (!cut && second_ < excused_until_ && (!starved || Below(5) == 0)) {
          machine->Suffer(Trouble::kUnreachable, second_);
        }
      }
      Run(1);
      if (2 * AssignedCopies() > 3 * before)
        Fail(absl::StrCat("replicas with ", before, " copies were told to hold ", AssignedCopies()));
    }
    AwaitRows();
    if (story_.upheaval == Upheaval::kFirewall) LimitMoves(0);
  }

  // Replacements come in any zone, so that some have to trade places.
  void LimitMoves(int most) {
    if (story_.churn == Churn::kReplacements) most += 2 * second_ / kChurnEvery;
    if (result_.moves > most) Fail(absl::StrCat(result_.moves, " replicas moved, and not ", most));
  }

  void AwaitRows() {
    const size_t before = std::min<size_t>(width_, story_.machines / replicas());
    const size_t sets = std::min<size_t>(width_, Working() / replicas());
    // Only those that were lost are waited for.
    const bool waits = (sets < before && record.drained().empty()) || 2 * Working() < story_.machines;
    Await(absl::StrCat(sets, " even sets"), (waits ? kFewerSetsWithin : kEvenWithin) + load_takes_,
          [&] { return HasEvenSets(sets) && Fewest(record.floor(), second_) > 0; });
  }

  // To within a tenth, and the machines that churn has just taken and brought.
  bool HasEvenSets(size_t count) {
    std::map<Shards, size_t> sets;
    for (const FleetMachine* machine : Staying()) ++sets[Owned(*machine)];
    sets.erase(Shards());
    const size_t slack = story_.churn == Churn::kReplacements ? 1 : 0;
    // Leases outlast the dead, so the fleet seems larger by those.
    if (sets.size() == count + slack && sets.size() <= width_) count = sets.size();
    return sets.size() == count && absl::c_all_of(sets, [&, working = Working()](const auto& set) {
             const size_t share = std::min(working / count, working * set.first.size() / kShards);
             return set.second + slack >= std::max(replicas(), share - (share / 10));
           });
  }

  void Await(std::string_view what, int seconds, auto done) {
    const int end = second_ + seconds;
    do {
      if (second_ == end) Fail(absl::StrCat(seconds, " s did not bring ", what, "; rollouts wait for ", waiting_for_));
      Run(1);
    } while (outcome_.violation.empty() && !done());
  }

  void Run(int seconds) {
    for (; seconds > 0 && outcome_.violation.empty(); --seconds) {
      if (second_ % kChurnEvery == 0) Stir();
      if (second_ > leaderless_until_ + kServedWithin && Below(kLeaderLasts - kServedWithin) == 0) {
        leaderless_until_ = second_ + kElectionTakes;
        NewLeader();
      }
      Step();
      CheckMachines();
      CheckShards();
    }
  }

  void Stir() {
    if (story_.churn == Churn::kRestarts) {
      const std::vector<FleetMachine*> staying = Staying();
      FleetMachine& next = *staying[restarts_++ % staying.size()];
      Note(next.member().name() + " restarts in good order");
      next.StopInGoodOrder(second_ + kRestartTakes);
    } else if (story_.churn == Churn::kReplacements) {
      // Of the older half, so that even the smallest fleet's machines live to serve.
      const std::vector<FleetMachine*> staying = Staying();
      FleetMachine& old = *staying[Below(staying.size() / 2)];
      if (Below(2) == 0) old.StopInGoodOrder(INT_MAX);
      Afflict(old, Trouble::kDead);
      Add(Below(3));
      if (story_.upheaval == Upheaval::kFirewall && second_ < excused_until_)
        machines_.back().Suffer(Trouble::kUnreachable, second_);
    }
  }

  void CheckMachines() {
    for (size_t index = 0; index < machines_.size(); ++index) {
      const FleetMachine& machine = machines_[index];
      if (machine.trouble() == Trouble::kDead) continue;
      Known& known = known_[index];
      const Shards before = std::exchange(known.owned, Owned(machine));
      result_.moves += !before.empty() && !known.owned.empty() && before != known.owned ? 1 : 0;
      if (!machine.reachable()) known.joined = second_;
      if (known.owned.empty() && second_ > known.joined + kSeatedWithin && Works(machine))
        Fail("the new " + machine.member().name() + " got no shards");
    }
  }

  void CheckShards() {
    for (const FleetMachine& machine : machines_) {
      for (const uint32_t shard : HeldShards(machine.member().assignment(), kShards)) {
        if (machine.Usable(record.floor().id(), shard, second_)) served_at_[shard] = second_;
      }
    }
    const int unserved = second_ - std::max(excused_until_, std::ranges::min(served_at_));
    result_.longest_unserved = std::max(result_.longest_unserved, unserved);
    if (unserved > kServedWithin) Fail("a lost shard was not served again");
  }

  void Place() override {
    const double before = ThreadCpuSeconds();
    FleetWorld::Place();
    const double spent = ThreadCpuSeconds() - before;
    ++turns_;
    result_.mean_turn += spent;
    result_.longest_turn = std::max(result_.longest_turn, spent);
  }

  void Add(uint32_t zone) {
    Join(zone, 5 * kCatalogBytes).LoadIn(load_takes_);
    known_.push_back({second_});
  }

  static Shards Owned(const FleetMachine& machine) {
    const auto& shards = LayoutOf(machine.member().assignment(), kShards).shards();
    return {shards.begin(), shards.end()};
  }

  // Those that are neither dead nor drained, the oldest first.
  std::vector<FleetMachine*> Staying() {
    std::vector<FleetMachine*> staying;
    for (FleetMachine& machine : machines_) {
      if (machine.trouble() != Trouble::kDead && !IsDrained(record, machine.member())) staying.push_back(&machine);
    }
    return staying;
  }

  std::vector<FleetMachine*> Any(size_t count) {
    std::vector<FleetMachine*> some = Staying();
    for (size_t index = 0; index < count; ++index) std::swap(some[index], some[index + Below(some.size() - index)]);
    some.resize(count);
    return some;
  }

  size_t AssignedCopies() {
    size_t copies = 0;
    for (const FleetMachine* machine : Staying()) copies += HeldShards(machine->member().assignment(), kShards).size();
    return copies;
  }

  const ChurnStory story_;
  int load_takes_ = kLoadTakes;
  size_t restarts_ = 0;
  int turns_ = 0;
  int excused_until_ = 0;
  std::vector<Known> known_;
  std::vector<int> served_at_ = std::vector<int>(kShards);
  ChurnOutcome result_;
};

}  // namespace

ChurnOutcome SimulateChurn(uint64_t seed, ChurnStory story, std::string* trace) {
  return ChurningFleet(seed, story, trace).Play();
}

}  // namespace genpin::simulation
