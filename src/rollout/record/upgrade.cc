#include "rollout/record/upgrade.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <ranges>

#include "absl/algorithm/container.h"
#include "absl/strings/str_cat.h"
#include "io/frames/frame.h"
#include "rollout/record/assignment.h"

namespace genpin {
namespace {

// One in so many gateways, or copies of a shard, restarts at a time.
constexpr size_t kSteps = 3;

bool IsOld(const pb::NodeStatus* node) {
  return FramesOf(*node) < kFrameVersion ||
         strverscmp(node->member().release().version().c_str(), GENPIN_VERSION) < 0;
}

bool Covers(uint32_t frames, const std::vector<Group>& groups, const pb::GenerationRef& generation) {
  return std::ranges::all_of(std::views::iota(size_t{0}, ShardGroups(groups).size()), [&](uint32_t shard) {
    return absl::c_any_of(groups[shard], [&](const pb::NodeStatus* node) {
      return FramesOf(*node) == frames && IsReady(*node, generation, shard);
    });
  });
}

Group OldReplicasToSpare(const Group& replicas, const std::vector<Group>& groups, const pb::Record& record) {
  const bool old_gateways = absl::c_any_of(Gateways(groups), IsOld);
  Group chosen;
  const auto can_spare = [&](uint32_t shard) {
    Group left = groups[shard];
    std::erase_if(left, [&](const pb::NodeStatus* node) {
      return !IsReady(*node, record.floor(), shard) || absl::c_linear_search(chosen, node);
    });
    const size_t copies = groups[shard].size();
    const size_t away = std::max<size_t>(1, copies / kSteps);
    const size_t least = std::max<size_t>({1, copies - away, record.config().replicas() - 1});
    return left.size() >= least && (!old_gateways || absl::c_any_of(left, IsOld));
  };
  for (const pb::NodeStatus* node : replicas | std::views::filter(IsOld)) {
    chosen.push_back(node);
    std::vector<uint32_t> serves = HeldShards(node->member().assignment(), ShardCount(record));
    std::erase_if(serves, [&](uint32_t shard) { return !IsReady(*node, record.floor(), shard); });
    if (!absl::c_all_of(serves, can_spare)) chosen.pop_back();
  }
  return chosen;
}

}  // namespace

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

std::vector<std::string> UpgradeNext(const LiveNodes& nodes, const pb::Record& record) {
  const std::vector<Group> groups = GroupsOf(nodes, record.config(), record.floor());
  const Group& gateways = Gateways(groups);
  Group replicas;
  for (const pb::NodeStatus& node : std::views::values(nodes)) {
    if (BelongsTo(node, record.config()) && !IsGateway(node) && !node.member().draining())
      replicas.push_back(&node);
  }
  Group next = OldReplicasToSpare(replicas, groups, record);
  const bool gateways_lag = absl::c_count_if(gateways, IsOld) * replicas.size() >
                            absl::c_count_if(replicas, IsOld) * gateways.size();
  if ((gateways_lag || next.empty()) && Covers(kFrameVersion, groups, record.floor())) {
    next.clear();
    absl::c_copy_if(gateways, std::back_inserter(next), IsOld);
    next.resize(std::min(next.size(), std::max<size_t>(1, gateways.size() / kSteps)));
  }
  std::vector<std::string> names;
  for (const pb::NodeStatus* node : next) names.push_back(node->member().name());
  return names;
}

}  // namespace genpin
