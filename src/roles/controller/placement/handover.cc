#include "roles/controller/placement/handover.h"

#include <algorithm>
#include <ranges>

#include "rollout/record/fleet/readiness.h"
#include "rollout/record/fleet/upgrade.h"

namespace genpin {
namespace {

// The new owners inherit the load, so all should be ready. But where machines come and go, a large set always
// has some that are starting.
constexpr size_t kOneStartingIn = 4;

// No order to drop the copy may still be on its way.
bool Keeps(const Machine& machine, const pb::GenerationRef& generation, uint32_t shards, uint32_t shard) {
  if (!machine.current || !IsReady(*machine.node, generation, shard)) return false;
  const pb::Assignment& followed = machine.node->member().assignment();
  const pb::Assignment& planned = machine.plan->assignment();
  return followed.version() == planned.version() && HoldsCopy(followed, generation.id(), shards, shard) &&
         HoldsCopy(planned, generation.id(), shards, shard);
}

}  // namespace

Handover::Handover(const LiveNodes& nodes, const Reach& reach) : reach_(reach) {
  for (const pb::NodeStatus& node : std::views::values(nodes)) {
    if (IsGateway(node)) gateway_frames_.insert(FramesOf(node));
  }
}

std::vector<uint64_t> Handover::MustKeep(const LayoutTurn& turn, const Machine& machine, uint32_t shard,
                                         std::span<const Machine* const> owners) {
  const auto is_planned = [&](const pb::GenerationRef& generation) {
    return turn.Has(generation) && HoldsCopy(machine.plan->assignment(), generation.id(), turn.shards, shard);
  };
  const auto holds = [&](const pb::GenerationRef& generation) {
    return is_planned(generation) && IsReady(*machine.node, generation, shard);
  };
  const auto lacks = [&](const pb::GenerationRef& generation, size_t least) {
    const Successors& successors = SuccessorsFor(turn, generation, shard, owners);
    // So a drain does not wait for a set's lost members. Stand-ins are let off only by the owners.
    return !Replace(machine.drained ? successors.with_stand_ins : successors.ready, machine, least);
  };
  // One that was already leaving stays through a restart.
  const auto serves = [&](const pb::GenerationRef& generation) {
    return holds(generation) ||
           (is_planned(generation) && absl::c_binary_search(turn.Of(machine).leaving(), shard));
  };
  std::vector<uint64_t> ids;
  for (const pb::Record* record : turn.records) {
    const pb::GenerationRef& floor = record->floor();
    if (serves(floor) &&
        lacks(floor, std::max(turn.replicas(), SuccessorsFor(turn, floor, shard, owners).needed)))
      ids.push_back(floor.id());
    // New owners never load the predecessor, which gateways may ask for until the acknowledgement.
    if (record->acknowledged() < floor.id() && holds(record->predecessor()))
      ids.push_back(record->predecessor().id());
    // Callers may still ask for one that retreats.
    const pb::GenerationRef& canary = record->canary().generation();
    if (turn.records.Serves(canary.id()) ? serves(canary) && lacks(canary, turn.replicas())
                                         : holds(canary) && lacks(canary, 1))
      ids.push_back(canary.id());
    // The commit may be counting on it.
    const pb::GenerationRef& staged = record->staged();
    const bool stands_in = !machine.drained && turn.records.IsNewcomer(staged.id()) && serves(staged) &&
                           SuccessorsFor(turn, staged, shard, owners).needed == 0;
    if ((holds(staged) || stands_in) && lacks(staged, turn.replicas()) &&
        !IsInTheWay(*machine.node, *record, shard))
      ids.push_back(staged.id());
  }
  return ids;
}

bool Handover::OthersServe(const Records& records, std::span<const Machine> machines, const Machine& machine,
                           const pb::GenerationRef& generation, uint32_t shard, size_t least) const {
  std::vector<const pb::NodeStatus*> others;
  for (const Machine& other : machines) {
    // One that is out of memory has that on its record, and may be waiting for this very machine.
    if (other.node != machine.node && (other.trusted || other.full) &&
        Keeps(other, generation, ShardCount(generation, records.config()), shard))
      others.push_back(other.node);
  }
  return Replace(others, machine, least);
}

bool Handover::Replace(std::span<const pb::NodeStatus* const> others, const Machine& machine,
                       size_t least) const {
  auto usable = std::views::filter(
      others, [&](const pb::NodeStatus* other) { return reach_.Covers(*other, *machine.node); });
  const uint32_t frames = FramesOf(*machine.node);
  const auto alike = [&](const pb::NodeStatus* other) { return FramesOf(*other) == frames; };
  return std::cmp_greater_equal(std::ranges::distance(usable), least) &&
         (!gateway_frames_.contains(frames) || std::ranges::any_of(usable, alike));
}

const Handover::Successors& Handover::SuccessorsFor(const LayoutTurn& turn,
                                                    const pb::GenerationRef& generation, uint32_t shard,
                                                    std::span<const Machine* const> owners) {
  const auto [entry, is_new] = successors_.try_emplace({generation.id(), shard});
  Successors& successors = entry->second;
  if (!is_new) return successors;
  const auto keeps = [&](const Machine& one, bool as_its_own) {
    return one.trusted && Keeps(one, generation, turn.shards, shard) &&
           absl::c_binary_search(LayoutOf(one.node->member().assignment(), turn.shards).shards(), shard) ==
               as_its_own;
  };
  size_t able = 0;
  size_t starting = 0;
  for (const Machine* owner : owners) {
    if (owner->CannotLoad(generation, shard)) continue;
    ++able;
    if (keeps(*owner, /*as_its_own=*/true)) {
      successors.ready.push_back(owner->node);
    } else if (owner->starting || !owner->proven()) {
      ++starting;
    }
  }
  successors.needed = able - std::min(starting, able / kOneStartingIn);
  successors.with_stand_ins = successors.ready;
  // A stand-in's staged copy may go at any moment, to make room.
  if (!turn.records.Serves(generation.id())) return successors;
  for (const Machine& other : turn.machines) {
    if (!other.drained && absl::c_binary_search(turn.Of(other).leaving(), shard) &&
        keeps(other, /*as_its_own=*/false))
      successors.with_stand_ins.push_back(other.node);
  }
  return successors;
}

}  // namespace genpin
