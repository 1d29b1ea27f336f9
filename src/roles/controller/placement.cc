#include "roles/controller/placement.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <tuple>

namespace genpin {
namespace {

// How many of a shard's replicas a node would share its zone, and its host, with.
std::pair<int, int> Crowding(const Group& shard, const pb::NodeStatus& node) {
  std::pair<int, int> crowding;
  for (const pb::NodeStatus* other : shard) {
    if (other == &node) continue;
    crowding.first += other->member().zone() == node.member().zone() ? 1 : 0;
    crowding.second += other->member().host() == node.member().host() ? 1 : 0;
  }
  return crowding;
}

// Among shards that are short, the zone counts for more than the number of replicas. Nodes join in any
// order, and filling the emptiest shard first would leave the last ones a single choice.
size_t Neediest(const std::vector<Group>& shards, const pb::NodeStatus& node, size_t replicas,
                std::optional<uint32_t> former) {
  const auto rank = [&](size_t index) {
    const Group& shard = shards[index];
    return std::tuple(!shard.empty(), std::max(shard.size() + 1, replicas), Crowding(shard, node),
                      shard.size(), index != former);
  };
  return std::ranges::min(std::views::iota(size_t{0}, shards.size()), {}, rank);
}

// The spare that suits `target` best, of those whose own shard stays served without them.
const pb::NodeStatus* BestSpare(const pb::Record& record, const std::vector<Group>& shards,
                                const Group& target) {
  std::vector<std::pair<const pb::NodeStatus*, const Group*>> spares;
  for (const Group& shard : shards) {
    if (shard.size() <= record.config().replicas()) continue;
    const bool last_ready = CountReady(shard, record.floor()) == 1;
    for (const pb::NodeStatus* node : shard) {
      if (!last_ready || !IsReady(*node, record.floor())) spares.emplace_back(node, &shard);
    }
  }
  if (spares.empty()) return nullptr;
  return std::ranges::min(spares, {},
                          [&](const auto& spare) {
                            const auto [zone, host] = Crowding(*spare.second, *spare.first);
                            return std::tuple(Crowding(target, *spare.first), -zone, -host);
                          })
      .first;
}

}  // namespace

void Placement::Update(const pb::Record& record, const LiveNodes& nodes, Instant now, Plans& plans) {
  const pb::ClusterConfig& config = record.config();
  std::vector<Group> shards(config.shards());
  std::vector<std::pair<const pb::NodeStatus*, std::optional<uint32_t>>> unplaced;
  for (const auto& [name, node] : nodes) {
    if (!BelongsTo(node, config)) continue;
    const pb::Member& member = node.member();
    pb::NodePlan& plan = plans[name];
    const std::optional<uint32_t> former = plan.has_shard() ? std::optional(plan.shard()) : std::nullopt;
    if (plan.incarnation() != member.incarnation()) plan.Clear();
    plan.set_incarnation(member.incarnation());
    plan.set_zone(member.zone());
    if (IsGateway(node) || member.draining()) continue;
    if (!plan.has_shard() && member.has_shard()) plan.set_shard(member.shard());
    if (plan.has_shard() && plan.shard() < shards.size()) {
      shards[plan.shard()].push_back(&node);
    } else {
      unplaced.emplace_back(&node, former);
    }
  }
  for (const auto& [node, former] : unplaced) {
    const size_t shard = Neediest(shards, *node, config.replicas(), former);
    shards[shard].push_back(node);
    plans[node->member().name()].set_shard(shard);
  }
  MoveSpares(record, shards, now, plans);
  ForgetLost(nodes, now, plans);
}

void Placement::MoveSpares(const pb::Record& record, std::vector<Group>& shards, Instant now, Plans& plans) {
  std::vector<size_t> overdue;
  for (size_t shard = 0; shard < shards.size(); ++shard) {
    if (shards[shard].size() >= record.config().replicas()) {
      short_since_.erase(shard);
    } else if (now - short_since_.try_emplace(shard, now).first->second >= kSpareDelay) {
      overdue.push_back(shard);
    }
  }
  std::ranges::stable_sort(overdue, {}, [&](size_t shard) { return shards[shard].size(); });
  for (const size_t shard : overdue) {
    const pb::NodeStatus* spare = BestSpare(record, shards, shards[shard]);
    if (spare == nullptr) return;
    pb::NodePlan& plan = plans[spare->member().name()];
    std::erase(shards[plan.shard()], spare);
    shards[shard].push_back(spare);
    plan.set_shard(shard);
    plan.clear_orders();
  }
}

void Placement::ForgetLost(const LiveNodes& nodes, Instant now, Plans& plans) {
  std::erase_if(plans, [&](const auto& entry) {
    const std::string& name = entry.first;
    return !nodes.contains(name) && now - lost_since_.try_emplace(name, now).first->second >= kLostMemory;
  });
  std::erase_if(lost_since_, [&](const auto& entry) {
    return nodes.contains(entry.first) || !plans.contains(entry.first);
  });
}

}  // namespace genpin
