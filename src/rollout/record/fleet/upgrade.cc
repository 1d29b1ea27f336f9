#include "rollout/record/fleet/upgrade.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <ranges>

#include "absl/algorithm/container.h"
#include "absl/strings/str_cat.h"
#include "io/frames/frame.h"
#include "rollout/record/fleet/assignment.h"
#include "rollout/record/fleet/reach.h"

namespace genpin {
namespace {

// One in so many gateways, or copies of a shard, restarts at a time.
constexpr size_t kSteps = 3;

uint32_t NewestFrames(const pb::Member& member) {
  return std::max(member.release().frames(), member.release().newest_frames());
}

bool IsOld(const pb::NodeStatus* node) {
  return FramesOf(*node) < kFrameVersion ||
         strverscmp(node->member().release().version().c_str(), GENPIN_VERSION) < 0;
}

bool Covers(uint32_t frames, const std::vector<Group>& groups, const pb::GenerationRef& generation) {
  return std::ranges::all_of(std::views::iota(size_t{0}, ShardGroups(groups).size()), [&](uint32_t shard) {
    return absl::c_any_of(groups[shard], [&](const pb::NodeStatus* node) {
      return Speaks(node->member(), frames) && IsReady(*node, generation, shard);
    });
  });
}

Group OldReplicasToSpare(const Group& replicas, const LiveNodes& in_reach, const std::vector<Group>& groups,
                         const pb::Record& record) {
  std::vector<int64_t> spare;  // ready copies, by shard
  for (const Group& copies : ShardGroups(groups)) {
    const int64_t away = std::max<size_t>(1, copies.size() / kSteps);
    const int64_t least = std::max<int64_t>({1, std::ssize(copies) - away, record.config().replicas() - 1});
    spare.push_back(static_cast<int64_t>(CountReady(copies, record.floor(), spare.size())) - least);
  }
  Group chosen;
  for (const pb::NodeStatus* node : replicas | std::views::filter(IsOld)) {
    std::vector<uint32_t> serves = HeldShards(node->member().assignment(), ShardCount(record));
    std::erase_if(serves, [&](uint32_t shard) { return !IsReady(*node, record.floor(), shard); });
    // The groups leave out one that gateways cannot reach.
    const int64_t takes = in_reach.contains(node->member().name()) ? 1 : 0;
    if (absl::c_any_of(serves, [&](uint32_t shard) { return spare[shard] < takes; })) continue;
    for (const uint32_t shard : serves) spare[shard] -= takes;
    chosen.push_back(node);
  }
  return chosen;
}

// One that has its tower may still lack a permit, the takedown list, or a way to the replicas.
bool Answers(const pb::NodeStatus* gateway, const std::vector<Group>& groups, const pb::Record& record) {
  const auto reached = [&](const pb::NodeStatus* replica) {
    return !absl::c_linear_search(gateway->unreached(), replica->member().incarnation());
  };
  return !gateway->member().draining() && IsReady(*gateway, record.floor()) && !gateway->refusing() &&
         !gateway->just_ready() && gateway->takedowns() >= record.acknowledged_takedowns() &&
         absl::c_all_of(ShardGroups(groups),
                        [&](const Group& copies) { return absl::c_any_of(copies, reached); });
}

// `gateways` includes those that are stopping. Restarting one that does not answer costs nothing.
Group OldGatewaysToSpare(const Group& gateways, const std::vector<Group>& groups, const Plans& plans,
                         const pb::Record& record) {
  const auto answers = [&](const pb::NodeStatus* gateway) { return Answers(gateway, groups, record); };
  const bool had_others = absl::c_any_of(plans, [&](const Plans::value_type& plan) {
    return plan.second.role() == pb::GATEWAY && plan.first != gateways.front()->member().name();
  });
  const size_t away = std::max<size_t>(1, gateways.size() / kSteps);
  const size_t least = std::max<size_t>(had_others ? 1 : 0, gateways.size() - away);
  size_t answering = absl::c_count_if(gateways, answers);
  Group chosen;
  for (const pb::NodeStatus* gateway : gateways | std::views::filter(IsOld)) {
    if (gateway->member().draining() || (answers(gateway) && answering <= least)) continue;
    answering -= answers(gateway) ? 1 : 0;
    chosen.push_back(gateway);
  }
  return chosen;
}

UpgradeStep Restart(const Group& nodes, std::string or_wait_for) {
  UpgradeStep step{.waits_for = nodes.empty() ? std::move(or_wait_for) : ""};
  for (const pb::NodeStatus* node : nodes) step.next.push_back(node->member().name());
  return step;
}

}  // namespace

uint32_t FramesOf(const pb::NodeStatus& node) { return NewestFrames(node.member()); }

bool Speaks(const pb::Member& member, uint32_t frames) {
  return member.release().frames() <= frames && frames <= NewestFrames(member);
}

std::string Stranded(const LiveNodes& nodes, const pb::Record& record) {
  const std::vector<Group> serving = GroupsOf(nodes, record.config(), record.floor());
  const std::vector<Group> staged = GroupsOf(nodes, record.config(), record.staged());
  std::map<uint32_t, std::string_view> versions;  // by frames
  for (const pb::NodeStatus* gateway : Gateways(serving))
    versions[FramesOf(*gateway)] = gateway->member().release().version();
  for (const auto& [frames, version] : versions) {
    if (!Covers(frames, serving, record.floor()) || Covers(frames, staged, record.staged())) continue;
    return absl::StrCat("replicas of ", version, " to be ready with every shard of generation ",
                        record.staged().id(), ", as long as gateways run that release");
  }
  return "";
}

UpgradeStep NextUpgradeStep(const LiveNodes& nodes, const Plans& plans, const pb::Record& record) {
  Group replicas;
  Group gateways;
  Group old;
  for (const pb::NodeStatus& node : std::views::values(nodes)) {
    if (!BelongsTo(node, record.config())) continue;
    if (IsGateway(node)) gateways.push_back(&node);
    if (node.member().draining()) continue;
    if (!IsGateway(node)) replicas.push_back(&node);
    if (IsOld(&node)) old.push_back(&node);
  }
  if (old.empty()) return {};
  // Their gateways could use no upgraded replica.
  if (absl::c_any_of(old, [](const pb::NodeStatus* node) { return FramesOf(*node) < kOldestFrameVersion; }))
    return {.waits_for = "the nodes of 0.1.0 and 0.2.0 to be upgraded to 0.5.0 first; see the changelog"};
  if (record.floor().id() == 0) return Restart(old, "");

  const LiveNodes in_reach = InReach(nodes, record.config());
  const std::vector<Group> groups = GroupsOf(in_reach, record.config(), record.floor());
  const auto first = absl::c_find_if(replicas, IsOld);
  if (first == replicas.end() && Covers(kFrameVersion, groups, record.floor()))
    return Restart(OldGatewaysToSpare(gateways, groups, plans, record),
                   "the other gateways to run and be ready");
  Group next = OldReplicasToSpare(replicas, in_reach, groups, record);
  // No wait would bring a second copy.
  if (next.empty() && record.config().replicas() == 1 && first != replicas.end() &&
      CountCovered(groups, record.floor()) == ShardGroups(groups).size()) {
    next = {*first};
  }
  return Restart(
      next, absl::StrCat("every shard to have ", record.config().replicas(),
                         " ready copies; start or replace the replicas that are lost or have a problem"));
}

}  // namespace genpin
