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

}  // namespace

Handover::Handover(const LiveNodes& nodes, const Reach& reach) : reach_(reach) {
  for (const pb::NodeStatus& node : std::views::values(nodes)) {
    if (IsGateway(node)) gateway_frames_.insert(FramesOf(node));
  }
}

bool Handover::MustKeep(const LayoutTurn& turn, const Machine& machine, uint32_t shard,
                        std::span<const Machine* const> owners) {
  return absl::c_any_of(turn.records, [&](const pb::Record* record) {
    return IsNeededBy(*record, turn, machine, shard, owners);
  });
}

bool Handover::IsNeededBy(const pb::Record& record, const LayoutTurn& turn, const Machine& machine,
                          uint32_t shard, std::span<const Machine* const> owners) {
  const auto holds = [&](const pb::GenerationRef& generation) {
    return turn.Has(generation) && IsReady(*machine.node, generation, shard);
  };
  // Whether fewer than `least` owners can be used, or none by the gateways that use this copy.
  const auto lacks = [&](const pb::GenerationRef& generation, size_t least) {
    const Successors& successors = SuccessorsFor(turn, generation, shard, owners);
    // So a drain does not wait for a set's lost members. Stand-ins are let off only by the owners.
    const std::vector<const pb::NodeStatus*>& ready =
        machine.drained ? successors.with_stand_ins : successors.ready;
    if (ready.size() < least) return true;
    auto usable = std::views::filter(
        ready, [&](const pb::NodeStatus* owner) { return reach_.Covers(*owner, *machine.node); });
    const uint32_t frames = FramesOf(*machine.node);
    const auto alike = [&](const pb::NodeStatus* owner) { return FramesOf(*owner) == frames; };
    return std::cmp_less(std::ranges::distance(usable), least) ||
           (gateway_frames_.contains(frames) && std::ranges::none_of(usable, alike));
  };
  const size_t replicas = record.config().replicas();
  // New owners never load the predecessor, which gateways may ask for until the acknowledgement.
  if (record.acknowledged() < record.floor().id() && holds(record.predecessor())) return true;
  // Callers may ask for it, and new owners do not load one whose retreat is staged.
  if (const pb::GenerationRef& canary = record.canary().generation();
      record.has_canary() && holds(canary) && lacks(canary, 1) && !IsInTheWay(*machine.node, record, shard))
    return true;
  // The commit may be counting on it.
  if (holds(record.staged()) && lacks(record.staged(), replicas) && !IsInTheWay(*machine.node, record, shard))
    return true;
  // One that was already leaving stays through a restart.
  const bool serves = holds(record.floor()) ||
                      (turn.Has(record.floor()) && absl::c_binary_search(turn.Of(machine).leaving(), shard));
  return serves &&
         lacks(record.floor(), std::max(replicas, SuccessorsFor(turn, record.floor(), shard, owners).needed));
}

const Handover::Successors& Handover::SuccessorsFor(const LayoutTurn& turn,
                                                    const pb::GenerationRef& generation, uint32_t shard,
                                                    std::span<const Machine* const> owners) {
  const auto [entry, is_new] = successors_.try_emplace({generation.id(), shard});
  Successors& successors = entry->second;
  if (!is_new) return successors;
  // No order to drop it may still be on its way.
  const auto keeps = [&](const Machine& one, bool as_its_own) {
    if (!one.proven || !IsReady(*one.node, generation, shard)) return false;
    const pb::Assignment& followed = one.node->member().assignment();
    const pb::Assignment::Layout& layout = LayoutOf(followed, turn.shards);
    return followed.version() == one.plan->assignment().version() &&
           absl::c_binary_search(as_its_own ? layout.shards() : layout.leaving(), shard);
  };
  size_t starting = 0;
  for (const Machine* owner : owners) {
    if (keeps(*owner, /*as_its_own=*/true)) {
      successors.ready.push_back(owner->node);
    } else if (owner->starting || !owner->proven) {
      ++starting;
    }
  }
  successors.needed = owners.size() - std::min(starting, owners.size() / kOneStartingIn);
  successors.with_stand_ins = successors.ready;
  // A stand-in's staged copy may go at any moment, to make room.
  if (!turn.records.IsFloor(generation.id())) return successors;
  for (const Machine& other : turn.machines) {
    if (!other.drained && absl::c_binary_search(turn.Of(other).leaving(), shard) &&
        keeps(other, /*as_its_own=*/false))
      successors.with_stand_ins.push_back(other.node);
  }
  return successors;
}

}  // namespace genpin
