#include "roles/controller/placement/set_count.h"

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <ranges>
#include <set>

namespace genpin {
namespace {

// Doing without more would cost the fleet more than further sets do.
constexpr size_t kOneLeftOutIn = 8;

// How long the sets wait for a fleet that goes on growing, and how long if nothing is served meanwhile.
constexpr std::chrono::seconds kLongestJoinWait{120};
constexpr std::chrono::seconds kLongestUnservedJoinWait{15};

// What most machines were last told. One that was away or is out of reach may have missed a change.
size_t PresentSets(const LayoutTurn& turn) {
  std::map<size_t, std::pair<int, int>> votes = {{0, {}}};
  for (const Machine& machine : turn.machines) {
    const pb::Assignment::Layout& layout = turn.Of(machine);
    if (machine.node == nullptr || layout.shards().empty()) continue;
    const size_t sets = layout.sets() != 0 ? layout.sets() : turn.shards / layout.shards_size();
    auto& [in_reach, others] = votes[std::clamp<size_t>(sets, 1, turn.shards)];
    ++(machine.reachable ? in_reach : others);
  }
  return std::ranges::max_element(votes, {}, [](const auto& vote) { return vote.second; })->first;
}

// The fewest with which every machine's share fits. None until some node knows a shard's size.
std::optional<size_t> SetsForMemory(const LayoutTurn& turn) {
  if (absl::c_none_of(turn.machines, MemoryAccount::HasKnownMemory) ||
      absl::c_none_of(turn.records.Wanted(), [&](const auto& one) { return turn.Has(one); })) {
    return 1;
  }
  if (turn.account.LargestShard(turn.shards) == 0) return std::nullopt;
  return turn.account.SetsToFit(std::ranges::min(turn.machines, {}, MemoryAccount::Room), turn.shards);
}

// Whether a shard that serves has no copy, since a machine has found no memory for it.
bool LacksMemoryToServe(const LayoutTurn& turn) {
  std::set<std::pair<uint64_t, uint32_t>> refused;
  const auto for_each_copy = [&](auto visit) {
    for (const Machine& machine : turn.machines) {
      if (machine.reachable) absl::c_for_each(machine.node->generations(), visit);
    }
  };
  for_each_copy([&](const pb::GenerationStatus& copy) {
    if (copy.short_of_memory() && turn.records.Serves(copy.generation().id()))
      refused.emplace(copy.generation().id(), copy.shard());
  });
  for_each_copy([&](const pb::GenerationStatus& copy) {
    if (copy.state() == pb::GenerationStatus::READY) refused.erase({copy.generation().id(), copy.shard()});
  });
  return !refused.empty();
}

// The fewest with which each shard gets one copy. For that alone, sets go without their spare members.
size_t SetsToServe(const LayoutTurn& turn) {
  size_t sets = 1;
  if (!LacksMemoryToServe(turn)) return sets;
  const size_t most = std::min<size_t>(turn.shards, turn.Count(&Machine::reachable));
  const auto share = [&](const MemoryAccount::Generation& one) { return one.ShareOf(sets); };
  for (const Machine& machine : turn.machines) {
    if (!machine.reachable || machine.drained) continue;
    const uint64_t room = RoomForShards(machine.node->memory_limit(), ReservedOn(*machine.node));
    while (sets < most && turn.account.Serving(share) > room) ++sets;
  }
  return sets;
}

// The most, up to `width`, that can each have a member outside the largest zone. But a few stray machines
// must not reshape the fleet, so it gives up no more than half of the sets.
size_t SetsForZones(const LayoutTurn& turn, Standing counted, size_t present, size_t width) {
  std::map<std::string_view, size_t> zones = {{"", 0}};
  for (const Machine& machine : turn.machines) {
    if (machine.Counts(counted)) ++zones[machine.plan->zone()];
  }
  const size_t count = turn.Count(counted);
  const size_t outside = count - std::ranges::max(std::views::values(zones));
  const size_t replicas = turn.replicas();
  const size_t usual = std::min<size_t>({width, turn.shards, count / replicas});
  if (replicas == 1 || outside >= usual || 2 * outside < usual) return width;
  const bool in_doubt = turn.Count(&Machine::trusted) < count;
  return std::clamp(in_doubt ? present : 0, outside, width);
}

}  // namespace

void LeaveOutTheSmallest(LayoutTurn& turn, size_t row_width, pb::PlacementReport& report) {
  std::vector<size_t> needs;
  for (const Machine& machine : turn.machines) {
    if (machine.Counts(Standing::kExpected)) needs.push_back(turn.account.SetsToFit(machine, turn.shards));
  }
  std::ranges::sort(needs, std::greater());
  const size_t spared = std::max<size_t>(1, needs.size() / kOneLeftOutIn);
  size_t most = SIZE_MAX;  // sets that a machine may need
  for (size_t out = 0; out <= spared && out < needs.size() && most > row_width; ++out) {
    if (needs[out] <= (needs.size() - out) / turn.replicas()) most = needs[out];
  }
  for (Machine& machine : turn.machines) {
    if (turn.account.SetsToFit(machine, turn.shards) <= most) continue;
    machine.drained = true;
    report.add_too_small(machine.node->member().name());
  }
}

size_t ChooseSetCount(const LayoutTurn& turn, size_t row_width, JoinWave& joins,
                      pb::PlacementReport& report) {
  const size_t replicas = turn.replicas();
  const size_t present = PresentSets(turn);
  const size_t working = turn.Count(Standing::kWorks);
  const size_t expected = turn.Count(Standing::kExpected);
  const Standing counted = expected >= 2 * present ? Standing::kAwaited : Standing::kExpected;
  const std::optional<size_t> for_memory = SetsForMemory(turn);
  const size_t widest = std::min<size_t>(
      turn.shards, std::max(SetsForZones(turn, counted, present, row_width), for_memory.value_or(1)));
  const auto sets_of = [&](size_t machines) { return std::clamp<size_t>(machines / replicas, 1, widest); };

  size_t wanted = sets_of(working);
  report.set_sets_wanted(wanted);
  if (present != 0) {
    wanted = std::clamp(present, sets_of(turn.Count(&Machine::trusted)),
                        turn.losses_known ? sets_of(turn.Count(counted)) : widest);
    if (sets_of(turn.Count(Standing::kPlaceKept)) < wanted) report.set_wait(pb::PlacementReport::RETURNS);
    // Fewer sets are of no use if they do not fit, or if no machine works.
    if (wanted < present && (wanted < for_memory.value_or(present) || expected == 0)) {
      report.set_wait(wanted < for_memory ? pb::PlacementReport::MEMORY : pb::PlacementReport::RETURNS);
      // But a set with no member at all would hold up every rollout.
      const size_t machines = turn.Count(counted);
      wanted = machines < present && machines >= for_memory.value_or(present) ? *for_memory : present;
    }
    // Machines that have too much for their memory fail until this happens.
    wanted = std::max({wanted, std::min(for_memory.value_or(1), sets_of(turn.Count(&Machine::reachable))),
                       SetsToServe(turn)});
  }
  // A first layout that has all the machines that it can use has nothing to wait for.
  if (wanted == present || (present == 0 && working >= widest * replicas)) return wanted;
  const bool unserved = present == 0 && !turn.serving.empty();
  if (!joins.Wait(unserved ? kLongestUnservedJoinWait : kLongestJoinWait)) return wanted;
  report.set_wait(pb::PlacementReport::JOINERS);
  report.set_sets_wanted(wanted);
  return present;
}

}  // namespace genpin
