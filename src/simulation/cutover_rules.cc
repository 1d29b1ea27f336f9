#include "simulation/cutover_rules.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "rollout/record/canary.h"
#include "rollout/record/objections.h"

namespace genpin::simulation {
namespace {

bool WasAccepted(const pb::Record& record, Flaw flaw) {
  if (flaw == Flaw::kSmall) return IsAccepted(record, objection::kSmall);
  if (flaw == Flaw::kRefuses) return IsAccepted(record, objection::kRefusals);
  if (flaw == Flaw::kCrashes) return IsAccepted(record, objection::kStoppedGateways);
  return IsAccepted(record, objection::kGatewayCost) || IsAccepted(record, objection::kMachineCost);
}

}  // namespace

void CheckFitToServe(World& world, const pb::Record& before) {
  if (before.cost_accepted() || before.floor().id() == 0 || StagedIsCanary(before)) return;
  const Flaw flaw = world.FlawOf(before.staged().manifest());
  const Flaw old_flaw = world.FlawOf(before.floor().manifest());
  if (flaw == Flaw::kNone || flaw == Flaw::kRare || old_flaw != Flaw::kNone || WasAccepted(before, flaw))
    return;
  Checker& checker = world.checker;
  // No run adds capacity enough for a dear model.
  checker.Require(!before.has_held_at() || flaw == Flaw::kCrashes, "a hold released itself");
  const bool busy = world.Peak().requests_per_second() >= kDayRate;
  checker.Require(flaw != Flaw::kDear || !busy, "a generation was committed that does not fit the peak");
  if (StagedIsRollback(before)) return;
  checker.Require(flaw != Flaw::kSmall, "a generation was committed that lacks most of the catalog");
  const bool fails_live =
      flaw == Flaw::kRefuses || flaw == Flaw::kCrashes || (flaw == Flaw::kSlowLive && busy);
  checker.Require(!fails_live || world.rate == 0, "a generation was committed that fails on live traffic");
}

void CheckCopies(World& world, const pb::Record& before, const LiveNodes& seen,
                 const std::deque<SimulatedNode>& lives, Instant since) {
  const std::vector<Group> groups = GroupsOf(seen, before.config(), before.staged());
  const std::vector<Group> serving = GroupsOf(seen, before.config(), before.floor());
  for (uint32_t shard = 0; shard < groups.size(); ++shard) {
    const bool gateways = shard == ShardGroups(groups).size();
    std::set<std::string> holders;
    for (const SimulatedNode& life : lives) {
      if (life.LastHeld({before.staged().id(), gateways ? std::nullopt : std::optional(shard)}) >= since)
        holders.insert(life.process().name());
    }
    world.checker.Require(!holders.empty(),
                          "a generation was committed without a ready gateway and replica of each shard");
    if (before.fewer_copies_accepted() || gateways) continue;
    const auto lacks_spare = [&](uint32_t one) { return CountReady(serving[one], before.floor(), one) < 2; };
    // Under another count, it takes items from every serving shard. With one machine left it may be as the
    // worst of them, and otherwise only as the best.
    const auto old = std::views::iota(size_t{0}, ShardGroups(serving).size());
    const bool excused = serving.size() == groups.size() ? lacks_spare(shard)
                         : groups[shard].size() < 2      ? std::ranges::any_of(old, lacks_spare)
                                                         : std::ranges::all_of(old, lacks_spare);
    world.checker.Require(holders.size() >= 2 || excused, "a cutover spent a shard's last spare copy");
  }
  const auto cut_off = [&](const pb::NodeStatus* gateway) {
    const pb::GenerationStatus* next = FindCopy(*gateway, before.staged());
    return IsReady(*gateway, before.floor()) && next != nullptr &&
           next->state() == pb::GenerationStatus::FETCHING;
  };
  world.checker.Require(before.fewer_copies_accepted() || std::ranges::none_of(Gateways(groups), cut_off),
                        "a cutover put a gateway out of service that was still copying");
}

}  // namespace genpin::simulation
