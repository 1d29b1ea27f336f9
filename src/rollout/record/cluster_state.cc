#include "rollout/record/cluster_state.h"

#include <algorithm>

#include "absl/strings/strip.h"
#include "rollout/record/fleet/assignment.h"
#include "rollout/record/fleet/short_status.h"
#include "rollout/record/keys.h"
#include "rollout/record/record.h"

namespace genpin {
namespace {

template <typename Map>
void Put(Map& map, std::string_view name, const std::optional<std::string>& value) {
  const std::string key(name);
  if (!value || !map[key].ParseFromString(*value)) map.erase(key);
}

}  // namespace

absl::Status NoRecordError() {
  return absl::NotFoundError(
      "etcd holds no record of the cluster; if etcd was wiped run `genpin recover`, or else start a "
      "controller");
}

std::vector<std::string> ClusterState::Keys(const ModelName& model) {
  return {keys::Record(model),
          keys::kLeader,
          keys::WaitingFor(model),
          keys::WaitReason(model),
          keys::kPeaks,
          keys::RollbackTargets(model),
          keys::kStatuses,
          keys::kPlans,
          keys::kControllers,
          keys::kTakedownObstacle,
          absl::StrCat(keys::kTakedownQueue, keys::kTickets)};
}

void ClusterState::Apply(const Etcd::Entry& entry) {
  std::string_view key = entry.key;
  if (absl::ConsumePrefix(&key, keys::kStatuses)) {
    Put(nodes, key, entry.value);
    if (const auto node = nodes.find(key); node != nodes.end()) Lengthen(node->second);
  } else if (absl::ConsumePrefix(&key, keys::kPlans)) {
    Put(plans, key, entry.value);
  } else if (absl::ConsumePrefix(&key, keys::kControllers)) {
    Put(controllers, key, entry.value);
  } else if (key == keys::kPlansStamp) {
    plans_stamp.value = entry.value;
  } else if (key == keys::Record(model)) {
    record_entry.value = entry.value;
    record = entry.value ? ParseRecord(*entry.value) : NoRecordError();
  } else if (key == keys::kLeader) {
    leader = entry.value.value_or("");
    leader.resize(std::min(leader.size(), leader.rfind('#')));
  } else if (key == keys::WaitingFor(model)) {
    waiting_for = entry.value.value_or("");
  } else if (key == keys::WaitReason(model)) {
    if (!pb::WaitReason_Parse(entry.value.value_or(""), &wait_reason)) wait_reason = pb::WAIT_NOTHING;
  } else if (key == keys::kPeaks) {
    if (!peaks.ParseFromString(entry.value.value_or(""))) peaks.Clear();
  } else if (key == keys::RollbackTargets(model)) {
    if (!rollback_targets.ParseFromString(entry.value.value_or(""))) rollback_targets.Clear();
  } else if (key == keys::kTakedownObstacle) {
    takedown_obstacle = entry.value.value_or("");
  } else if (absl::ConsumePrefix(&key, keys::kTakedownQueue) && absl::ConsumePrefix(&key, keys::kTickets)) {
    const auto ticket = queued_takedowns.emplace(key).first;
    if (!entry.value) queued_takedowns.erase(ticket);
  }
}

std::string TakedownsWaitFor(const ClusterState& state) {
  if (state.leader.empty()) return "a controller: none is running";
  return state.takedown_obstacle.empty() ? "the controller and the gateways to read it"
                                         : state.takedown_obstacle;
}

bool HasOlderLeader(const ClusterState& state) {
  return !state.leader.empty() && std::ranges::none_of(state.controllers, [&](const auto& controller) {
    return controller.second.name() == state.leader;
  });
}

bool BelongsTo(const pb::NodeStatus& node, const pb::ClusterConfig& config) {
  return node.member().cluster_id() == config.cluster_id();
}

bool IsGateway(const pb::NodeStatus& node) { return node.member().role() == pb::GATEWAY; }

const pb::GenerationStatus* FindCopy(const pb::NodeStatus& node, const pb::GenerationRef& generation,
                                     std::optional<uint32_t> shard) {
  const auto place = [](const pb::GenerationStatus& held) {
    return std::pair(held.generation().id(), held.shard());
  };
  const auto& copies = node.generations();
  const bool whole = copies.empty() || !copies[0].has_shard();
  const std::pair wanted(generation.id(), whole ? 0 : shard.value_or(UINT32_MAX));
  const auto held = std::ranges::lower_bound(copies, wanted, {}, place);
  const bool found = held != copies.end() && place(*held) == wanted &&
                     held->generation().manifest() == generation.manifest();
  return found ? &*held : nullptr;
}

bool IsReady(const pb::NodeStatus& node, const pb::GenerationRef& generation, std::optional<uint32_t> shard) {
  const pb::GenerationStatus* held = FindCopy(node, generation, shard);
  return held != nullptr && held->state() == pb::GenerationStatus::READY;
}

bool HasFailed(const pb::NodeStatus& node, const pb::GenerationRef& generation, uint32_t shard) {
  const pb::GenerationStatus* held = FindCopy(node, generation, shard);
  return held != nullptr && held->state() != pb::GenerationStatus::READY && !held->problem().empty();
}

pb::GenerationStatus::State StateOnDisk(const pb::GenerationStatus& held) {
  return held.has_repair() ? held.repair() : held.state();
}

std::vector<Group> GroupsOf(const LiveNodes& nodes, const pb::ClusterConfig& config,
                            const pb::GenerationRef& generation) {
  const uint32_t shards = ShardCount(generation, config);
  std::vector<Group> groups(shards + 1);
  for (const auto& [name, node] : nodes) {
    const pb::Member& member = node.member();
    if (!BelongsTo(node, config) || member.draining()) continue;
    if (IsGateway(node)) groups.back().push_back(&node);
    for (const uint32_t shard : HeldShards(member.assignment(), shards)) groups[shard].push_back(&node);
  }
  return groups;
}

std::span<const Group> ShardGroups(const std::vector<Group>& groups) {
  return std::span(groups).first(groups.size() - 1);
}

const Group& Gateways(const std::vector<Group>& groups) { return groups.back(); }

size_t CountReady(const Group& group, const pb::GenerationRef& generation, std::optional<uint32_t> shard) {
  return std::ranges::count_if(group,
                               [&](const pb::NodeStatus* node) { return IsReady(*node, generation, shard); });
}

size_t CountCovered(const std::vector<Group>& groups, const pb::GenerationRef& generation) {
  size_t covered = 0;
  for (uint32_t shard = 0; shard < ShardGroups(groups).size(); ++shard)
    covered += CountReady(groups[shard], generation, shard) > 0 ? 1 : 0;
  return covered;
}

}  // namespace genpin
