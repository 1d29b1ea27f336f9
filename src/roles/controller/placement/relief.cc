#include "roles/controller/placement/relief.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <vector>

#include "absl/algorithm/container.h"
#include "rollout/record/fleet/readiness.h"

namespace genpin {
namespace {

using Fleet = Relief::Fleet;

// What a machine could not load, in bytes.
struct Shortage {
  const Machine* machine;
  uint64_t for_lost = 0;     // shards that serve and have no copy, and what it loads before them
  uint64_t for_serving = 0;  // those, and its own
  bool for_floor = false;
  uint64_t rollout = 0;  // the id of one that needs it
  // For that rollout. Whether it is worth any of a shard's --replicas copies is for an operator to say.
  size_t copies_kept = 1;
};

// By staged generation, the shards of which its cutover needs more copies.
using Gaps = std::map<uint64_t, std::set<uint32_t>>;

std::set<uint32_t> GapsOf(const LiveNodes& nodes, const pb::Record& record) {
  const LiveNodes usable = Dependable(nodes, record);
  const std::vector<Group> groups = GroupsOf(usable, record.config(), record.staged());
  const Quorum quorum =
      record.fewer_copies_accepted() ? OneOfEach(groups) : WithoutStragglers(usable, record);
  std::set<uint32_t> gaps;
  for (uint32_t shard = 0; shard < ShardGroups(groups).size(); ++shard) {
    if (CountReady(groups[shard], record.staged(), shard) < quorum[shard]) gaps.insert(shard);
  }
  return gaps;
}

// Whether the machine's own shards of the generation fit beside those of all that go before it.
bool WouldFit(const Fleet& fleet, const Machine& machine, uint64_t id) {
  uint64_t bytes = ReservedOn(*machine.node);
  for (const pb::GenerationRef& one : fleet.records.Wanted()) {
    const auto& layout = LayoutOf(machine.plan->assignment(), ShardCount(one, fleet.records.config()));
    bytes += fleet.account.BytesOf(one.id()) * layout.shards_size();
    if (one.id() == id) break;
  }
  return bytes <= machine.node->memory_limit();
}

bool RolloutNeeds(const Fleet& fleet, const Machine& machine, const pb::GenerationStatus& copy, Gaps& gaps) {
  const uint64_t id = copy.generation().id();
  const pb::Record& record = fleet.records.Of(id);
  if (KeyOf(record.staged()) != KeyOf(copy.generation()) || !WouldFit(fleet, machine, id)) return false;
  if (!gaps.contains(id)) gaps[id] = GapsOf(fleet.nodes, record);
  return gaps[id].contains(copy.shard());
}

bool IsPlanned(const Fleet& fleet, const Machine& machine, const pb::GenerationStatus& copy) {
  return HoldsCopy(machine.plan->assignment(), copy.generation().id(),
                   ShardCount(copy.generation(), fleet.records.config()), copy.shard());
}

bool Owns(const Fleet& fleet, const Machine& machine, const pb::GenerationStatus& copy) {
  const uint32_t shards = ShardCount(copy.generation(), fleet.records.config());
  return absl::c_binary_search(LayoutOf(machine.plan->assignment(), shards).shards(), copy.shard());
}

bool IsLost(const Fleet& fleet, const pb::GenerationStatus& copy) {
  return absl::c_none_of(fleet.machines, [&](const Machine& one) {
    return one.reachable && IsReady(*one.node, copy.generation(), copy.shard());
  });
}

// A replica loads by rank, and reports one shortage at a time. So its own copies up to that rank would take
// what is freed for a lost shard, round after round.
uint64_t BytesToLoadThrough(const Fleet& fleet, const Machine& machine, Rank last) {
  uint64_t bytes = 0;
  for (const pb::GenerationStatus& copy : machine.node->generations()) {
    const uint64_t id = copy.generation().id();
    if (copy.state() != pb::GenerationStatus::READY && fleet.records.Serves(id) &&
        fleet.records.RankOf(id) <= last && IsPlanned(fleet, machine, copy) &&
        (Owns(fleet, machine, copy) || IsLost(fleet, copy)))
      bytes += fleet.account.BytesOf(id);
  }
  return bytes;
}

Shortage ShortageOf(const Fleet& fleet, const Machine& machine, Gaps& gaps) {
  Shortage shortage{&machine};
  std::optional<Rank> last_lost;
  for (const pb::GenerationStatus& copy : machine.node->generations()) {
    if (!copy.short_of_memory() || !IsPlanned(fleet, machine, copy)) continue;
    const uint64_t id = copy.generation().id();
    if (!fleet.records.Serves(id)) {
      if (!RolloutNeeds(fleet, machine, copy, gaps)) continue;
      shortage.rollout = id;
      shortage.copies_kept =
          fleet.records.Of(id).fewer_copies_accepted() ? 1 : fleet.records.config().replicas();
    } else if (const bool lost = IsLost(fleet, copy); lost || Owns(fleet, machine, copy)) {
      if (lost) last_lost = std::max(last_lost.value_or(fleet.records.RankOf(id)), fleet.records.RankOf(id));
      shortage.for_serving += copy.load_bytes();
      shortage.for_floor |= fleet.records.IsFloor(id);
    }
  }
  if (last_lost) shortage.for_lost = BytesToLoadThrough(fleet, machine, *last_lost);
  return shortage;
}

// Whether an owner is loading a copy that the machine holds for it.
bool AwaitsALoad(const Fleet& fleet, const Machine& machine) {
  return absl::c_any_of(machine.node->generations(), [&](const pb::GenerationStatus& copy) {
    const auto loads_it = [&](const Machine& one) {
      return one.trusted && Owns(fleet, one, copy) && IsPlanned(fleet, one, copy) &&
             !IsReady(*one.node, copy.generation(), copy.shard()) &&
             !HasFailed(*one.node, copy.generation(), copy.shard());
    };
    return copy.state() == pb::GenerationStatus::READY && fleet.records.Serves(copy.generation().id()) &&
           !Owns(fleet, machine, copy) && absl::c_any_of(fleet.machines, loads_it);
  });
}

// Takes the copies that `may_go` out of the machine's plan, until they have freed `bytes`. Returns how many
// they have freed.
uint64_t Waive(const Fleet& fleet, const Machine& machine, uint64_t bytes, auto may_go) {
  uint64_t freed = 0;
  for (const pb::GenerationStatus& copy : std::views::reverse(machine.node->generations())) {
    if (freed >= bytes || !IsPlanned(fleet, machine, copy) || !may_go(copy)) continue;
    WaiveCopy(copy.generation().id(), ShardCount(copy.generation(), fleet.records.config()), copy.shard(),
              *machine.plan->mutable_assignment());
    freed += copy.state() == pb::GenerationStatus::READY ? copy.load_bytes() : 0;
  }
  return freed;
}

// They would take the memory that is freed.
void WaiveUnloadedSpares(const Fleet& fleet, const Machine& machine) {
  Waive(fleet, machine, UINT64_MAX, [&](const pb::GenerationStatus& copy) {
    return copy.state() != pb::GenerationStatus::READY && fleet.records.Serves(copy.generation().id()) &&
           !Owns(fleet, machine, copy) && !IsLost(fleet, copy);
  });
}

// A canary that retreats goes first, then what it holds for other sets, and then for a floor's sake its own
// part of an open canary. Each shard that serves keeps `least` copies. Returns whether any went.
bool Spend(const Fleet& fleet, const Shortage& shortage, uint64_t bytes, size_t least) {
  const Machine& machine = *shortage.machine;
  const auto serves = [&](const pb::GenerationStatus& copy) {
    return fleet.records.Serves(copy.generation().id());
  };
  const auto of_canary = [&](const pb::GenerationStatus& copy) {
    return fleet.records.RankOf(copy.generation().id()).kind == Rank::kCanary;
  };
  const auto is_spare = [&](const pb::GenerationStatus& copy) {
    return serves(copy) && fleet.handover.OthersServe(fleet.records, fleet.machines, machine,
                                                      copy.generation(), copy.shard(), least);
  };
  uint64_t freed = 0;
  const auto waive = [&](auto may_go) {
    freed += Waive(fleet, machine, bytes - std::min(bytes, freed), may_go);
  };
  waive([&](const auto& copy) { return of_canary(copy) && !serves(copy); });
  waive([&](const auto& copy) { return !Owns(fleet, machine, copy) && is_spare(copy); });
  if (shortage.for_floor) waive([&](const auto& copy) { return of_canary(copy) && is_spare(copy); });
  return freed > 0;
}

}  // namespace

void Relief::Update(const Fleet& fleet, Instant now) {
  std::erase_if(spent_, [&](const auto& one) { return !fleet.nodes.contains(one.first); });
  std::vector<Shortage> shortages;
  Gaps gaps;
  for (const Machine& machine : fleet.machines) {
    if (!machine.reachable || machine.drained) continue;
    const Shortage shortage = ShortageOf(fleet, machine, gaps);
    if (shortage.for_serving == 0 && shortage.rollout == 0) continue;
    WaiveUnloadedSpares(fleet, machine);
    if (!Spend(fleet, shortage, shortage.for_lost, 1)) shortages.push_back(shortage);
  }

  // Its replica may be holding last copies for a move, which then comes before any spare.
  const bool any_lost = absl::c_any_of(shortages, [](const Shortage& one) { return one.for_lost > 0; });
  // An acknowledgement frees a predecessor.
  const bool jammed = !shortages.empty() && absl::c_none_of(fleet.records, [](const pb::Record* one) {
    return one->acknowledged() < one->floor().id();
  }) && absl::c_none_of(shortages, [&](const Shortage& one) { return AwaitsALoad(fleet, *one.machine); });
  jammed_since_ = jammed ? std::min(jammed_since_, now) : Instant::max();
  // So a restart costs no spare. Until a machine follows its plan, each turn has to make that again.
  if (!jammed || now - jammed_since_ < kPlaceKeptFor) {
    std::erase_if(shortages, [&](const Shortage& one) {
      const pb::Member& member = one.machine->node->member();
      return spent_[member.name()].version != member.assignment().version();
    });
  }
  bool any = false;
  for (size_t least = std::max(2U, fleet.records.config().replicas()); least > 0 && !any; --least) {
    for (const Shortage& one : shortages) {
      const bool for_rollout = one.rollout != 0 && least >= one.copies_kept;
      if (!for_rollout && !any_lost && least < fleet.records.config().replicas()) continue;
      // A cutover would wait for each spare that stays to be staged too.
      if (!Spend(fleet, one, for_rollout ? UINT64_MAX : one.for_serving, least)) continue;
      const pb::Member& member = one.machine->node->member();
      spent_[member.name()] = {member.assignment().version(), one.rollout};
      any = true;
    }
  }
}

bool Relief::IsFull(const Records& records, const Machine& machine) const {
  const auto spent = spent_.find(machine.node->member().name());
  const uint64_t rollout = spent == spent_.end() ? 0 : spent->second.rollout;
  return (rollout != 0 && records.Of(rollout).staged().id() == rollout) ||
         absl::c_any_of(machine.node->generations(), [&](const pb::GenerationStatus& copy) {
           return copy.short_of_memory() && records.Serves(copy.generation().id());
         });
}

}  // namespace genpin
