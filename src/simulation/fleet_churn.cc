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
constexpr int kBetweenRounds = 120;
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
        for (FleetMachine* machine :
             Any(story_.machines * (story_.upheaval == Upheaval::kHalved ? 2 : 3) / 4))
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
    Await("the drain's end", kFewerSetsWithin + load_takes_, [&, began = second_] {
      bool ended = true;
      for (const FleetMachine* machine : drained) {
        for (const uint32_t shard : HeldShards(machine->member().assignment(), kShards)) {
          ended = false;
          if (second_ > std::max(began, lost_at_[shard]) + kDrainedWithin + load_takes_)
            Fail(absl::StrCat(machine->member().name(), " was not let off shard ", shard));
        }
      }
      return ended;
    });
    AwaitRows();
  }

  void CutOff() {
    const bool starved = story_.upheaval == Upheaval::kStarvedGateway;
    const size_t before = AssignedCopies();
    // At times a starved gateway reports under half, and those are rightly made up for.
    const size_t most = starved ? 2 * before : before * 5 / 4;
    reach_checks_ = 20;
    // No move could help, so none is owed.
    excused_until_ = second_ + kLongOutage;
    // Rarely one stays cut off for so long after the rest that its place is rightly filled.
    int stragglers = 0;
    while (second_ < excused_until_ + kServedWithin && outcome_.violation.empty()) {
      for (FleetMachine* machine : Staying()) {
        const bool cut = machine->trouble() == Trouble::kUnreachable;
        if (second_ >= excused_until_ ? Below(2) == 0 : starved && Below(40) == 0) {
          machine->ComeIntoReach();
        } else if (!cut && second_ < excused_until_ && (!starved || Below(5) == 0)) {
          machine->Suffer(Trouble::kUnreachable, second_);
        }
      }
      Run(1);
      if (second_ <= excused_until_ && AssignedCopies() > most)
        Fail(absl::StrCat("replicas with ", before, " copies were told to hold ", AssignedCopies()));
      if (!starved && second_ == excused_until_ + kPlaceKeptFor.count()) {
        LimitMoves(0);
        stragglers =
            static_cast<int>(std::ranges::count(machines_, Trouble::kUnreachable, &FleetMachine::trouble));
      }
    }
    AwaitRows();
    if (!starved) LimitMoves(2 * stragglers);  // there, and back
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

  // Each has its copies, and its share of the cores to within a tenth and one machine. Churn may just have
  // taken another.
  bool HasEvenSets(size_t count) {
    constexpr double kMostCores = 2;
    std::map<Shards, std::pair<size_t, double>> sets;  // members and cores
    std::map<std::string, size_t> zones;
    double all_cores = 0;
    for (const FleetMachine* machine : Staying()) {
      if (Owned(*machine).empty()) continue;
      auto& [members, cores] = sets[Owned(*machine)];
      ++members;
      ++zones[machine->member().zone()];
      cores += machine->member().cores();
      all_cores += machine->member().cores();
    }
    const size_t slack = story_.churn == Churn::kReplacements ? 1 : 0;
    // Leases outlast the dead, so the fleet may seem large enough for one more.
    if (sets.size() > std::min<size_t>(width_, count + slack)) return false;
    // They may be fewer so that each spans two zones.
    const size_t outside = Staying().size() - std::ranges::max(std::views::values(zones));
    if (sets.size() < std::clamp(outside, (count + 1) / 2, count)) return false;
    return absl::c_all_of(sets, [&](const auto& set) {
      const auto [members, cores] = set.second;
      return members + slack >= replicas() &&
             cores + ((1 + slack) * kMostCores) >= 0.9 * all_cores * set.first.size() / kShards;
    });
  }

  void Await(std::string_view what, int seconds, auto done) {
    const int end = second_ + seconds;
    do {
      if (second_ == end)
        Fail(absl::StrCat(seconds, " s did not bring ", what, "; rollouts wait for ",
                          models_.front().waiting_for));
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
      // One round follows another, but not so closely that the machines would seem to be crashing.
      const std::vector<FleetMachine*> staying = Staying();
      if (restarts_ >= staying.size()) {
        if (second_ < round_began_ + kBetweenRounds) return;
        restarts_ = 0;
      }
      if (restarts_ == 0) round_began_ = second_;
      FleetMachine& next = *staying[restarts_];
      if (RolloutNeeds(next)) return;
      ++restarts_;
      Note(next.member().name() + " restarts in good order");
      next.StopInGoodOrder(second_ + kRestartTakes);
    } else if (story_.churn == Churn::kReplacements) {
      // Of the older half, so that even the smallest fleet's machines live to serve.
      const std::vector<FleetMachine*> staying = Staying();
      FleetMachine& old = *staying[Below(staying.size() / 2)];
      if (RolloutNeeds(old)) return;
      just_taken_[old.member().name()] = second_;
      if (Below(2) == 0) old.StopInGoodOrder(INT_MAX);
      Afflict(old, Trouble::kDead);
      Add(Below(3));
      if (story_.upheaval == Upheaval::kFirewall && second_ < excused_until_)
        machines_.back().Suffer(Trouble::kUnreachable, second_);
    }
  }

  // A rollout rightly waits while a shard is lost.
  bool RolloutNeeds(const FleetMachine& machine) const {
    return record.has_staged() && absl::c_any_of(Owned(machine), [&](uint32_t shard) {
             return Usable(record.floor(), shard, second_) < 2;
           });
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
    // Placement may give shards to a dead machine for as long as its lease lasts.
    std::erase_if(just_taken_, [&](const auto& taken) {
      return second_ > taken.second + kLease || !plans_.contains(taken.first);
    });
    for (const auto& [name, second] : just_taken_) {
      for (const uint32_t shard : HeldShards(plans_.at(name).assignment(), kShards)) {
        if (Usable(record.floor(), shard, second_) < replicas())
          lost_at_[shard] = std::max(lost_at_[shard], second);
      }
    }
    const int unserved = second_ - std::max(excused_until_, std::ranges::min(served_at_));
    result_.longest_unserved = std::max(result_.longest_unserved, unserved);
    for (uint32_t shard = 0; shard < kShards; ++shard) {
      if (second_ > std::max({excused_until_, served_at_[shard], lost_at_[shard]}) + kServedWithin)
        Fail(absl::StrCat("shard ", shard, " was not served again"));
    }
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
      if (machine.trouble() != Trouble::kDead && !IsDrained(record, machine.member()))
        staying.push_back(&machine);
    }
    return staying;
  }

  std::vector<FleetMachine*> Any(size_t count) {
    std::vector<FleetMachine*> some = Staying();
    for (size_t index = 0; index < count; ++index)
      std::swap(some[index], some[index + Below(some.size() - index)]);
    some.resize(count);
    return some;
  }

  size_t AssignedCopies() {
    size_t copies = 0;
    for (const FleetMachine* machine : Staying())
      copies += HeldShards(machine->member().assignment(), kShards).size();
    return copies;
  }

  const ChurnStory story_;
  int load_takes_ = kLoadTakes;
  size_t restarts_ = 0;
  int round_began_ = 0;
  int turns_ = 0;
  int excused_until_ = 0;
  std::vector<Known> known_;
  std::map<std::string, int> just_taken_;  // by churn, and when
  std::vector<int> served_at_ = std::vector<int>(kShards);
  std::vector<int> lost_at_ = std::vector<int>(kShards);  // when churn last took a copy that was needed
  ChurnOutcome result_;
};

}  // namespace

ChurnOutcome SimulateChurn(uint64_t seed, ChurnStory story, std::string* trace) {
  return ChurningFleet(seed, story, trace).Play();
}

}  // namespace genpin::simulation
