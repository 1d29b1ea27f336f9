#include "rollout/record/fleet/upgrade.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <ranges>

#include "absl/algorithm/container.h"
#include "absl/strings/str_cat.h"
#include "io/frames/frame.h"
#include "rollout/record/fleet/reach.h"
#include "rollout/record/fleet/readiness.h"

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

// A floor or a canary, and its nodes. The groups leave out replicas that gateways cannot reach.
struct Served {
  pb::GenerationRef generation;
  std::vector<Group> groups;
};

Group OldReplicasToSpare(const Group& replicas, const std::vector<Served>& served, const pb::Record& record) {
  std::vector<int64_t> spare;                             // ready copies, for each shard of each generation
  std::map<std::string_view, std::vector<size_t>> takes;  // indexes into that, by replica
  for (const auto& [generation, groups] : served) {
    for (uint32_t shard = 0; shard < ShardGroups(groups).size(); ++shard) {
      const Group& copies = groups[shard];
      for (const pb::NodeStatus* node : copies) {
        if (IsReady(*node, generation, shard)) takes[node->member().name()].push_back(spare.size());
      }
      const int64_t away = std::max<size_t>(1, copies.size() / kSteps);
      const int64_t least = std::max<int64_t>({1, std::ssize(copies) - away, record.config().replicas() - 1});
      spare.push_back(static_cast<int64_t>(CountReady(copies, generation, shard)) - least);
    }
  }
  Group chosen;
  for (const pb::NodeStatus* node : replicas | std::views::filter(IsOld)) {
    const std::vector<size_t>& serves = takes[node->member().name()];
    if (absl::c_any_of(serves, [&](size_t index) { return spare[index] < 1; })) continue;
    for (const size_t index : serves) --spare[index];
    chosen.push_back(node);
  }
  return chosen;
}

// One that has its tower may still lack a permit, the takedown list, or a way to the replicas.
bool Answers(const pb::NodeStatus* gateway, const Served& served, const pb::Record& record) {
  const auto reached = [&](const pb::NodeStatus* replica) {
    return !absl::c_linear_search(gateway->unreached(), replica->member().incarnation());
  };
  return !gateway->member().draining() && IsReady(*gateway, served.generation) && !gateway->refusing() &&
         !gateway->just_ready() && gateway->takedowns() >= record.acknowledged_takedowns() &&
         absl::c_all_of(ShardGroups(served.groups),
                        [&](const Group& copies) { return absl::c_any_of(copies, reached); });
}

// `gateways` includes those that are stopping. Restarting one that does not answer costs nothing.
Group OldGatewaysToSpare(const Group& gateways, const std::vector<Served>& served, const Plans& plans,
                         const pb::Record& record) {
  const bool had_others = absl::c_any_of(plans, [&](const Plans::value_type& plan) {
    return plan.second.role() == pb::GATEWAY && plan.first != gateways.front()->member().name();
  });
  const size_t away = std::max<size_t>(1, gateways.size() / kSteps);
  const size_t least = std::max<size_t>(had_others ? 1 : 0, gateways.size() - away);
  std::map<const Served*, size_t> answering;
  std::map<const pb::NodeStatus*, std::vector<const Served*>> answers;
  for (const pb::NodeStatus* gateway : gateways) {
    for (const Served& one : served) {
      if (!Answers(gateway, one, record)) continue;
      answers[gateway].push_back(&one);
      ++answering[&one];
    }
  }
  Group chosen;
  for (const pb::NodeStatus* gateway : gateways | std::views::filter(IsOld)) {
    if (gateway->member().draining() ||
        absl::c_any_of(answers[gateway], [&](const Served* one) { return answering[one] <= least; }))
      continue;
    for (const Served* one : answers[gateway]) --answering[one];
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

  const LiveNodes in_reach = InReach(nodes, record.config());
  std::vector<Served> served;
  for (const pb::GenerationRef& generation : AllThatServe(nodes, record))
    served.push_back({generation, GroupsOf(in_reach, record.config(), generation)});
  if (served.empty()) return Restart(old, "");
  const auto first = absl::c_find_if(replicas, IsOld);
  if (first == replicas.end() && absl::c_all_of(served, [](const Served& one) {
        return Covers(kFrameVersion, one.groups, one.generation);
      }))
    return Restart(OldGatewaysToSpare(gateways, served, plans, record),
                   "the other gateways to run and be ready");
  Group next = OldReplicasToSpare(replicas, served, record);
  // No wait would bring a second copy.
  if (next.empty() && record.config().replicas() == 1 && first != replicas.end() &&
      absl::c_all_of(served, [](const Served& one) {
        return CountCovered(one.groups, one.generation) == ShardGroups(one.groups).size();
      })) {
    next = {*first};
  }
  return Restart(
      next, absl::StrCat("every shard to have ", record.config().replicas(),
                         " ready copies; start or replace the replicas that are lost or have a problem"));
}

}  // namespace genpin
