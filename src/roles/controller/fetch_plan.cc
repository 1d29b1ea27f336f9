#include "roles/controller/fetch_plan.h"

#include <algorithm>
#include <optional>
#include <set>
#include <tuple>

#include "absl/algorithm/container.h"

namespace genpin {

// A node that lacks files of a generation.
struct FetchPlanner::Need {
  const pb::NodeStatus* node;
  const pb::GenerationStatus* held;
  const Group* group;
  Group sources;  // peers that have the files, and have not failed this node
  std::optional<pb::FetchOrder> order;

  const std::string& name() const { return node->member().name(); }
  uint64_t id() const { return held->generation().id(); }
};

namespace {

// Copies share both nodes' links with the frames of the serving generation, which would queue behind them.
constexpr uint64_t kStagingCopyRate = 40'000'000;

// What the orders given so far take up.
struct Usage {
  std::set<std::pair<const Group*, uint64_t>> store_reads;  // of a generation, for a group
  std::map<std::string, int> copies;                        // by the source's address
  std::map<std::string, size_t> staging;                    // nodes that fetch the staged generation, by host
};

// Nodes that share a host take turns, since together they would take its cores and its disk from serving.
size_t StagingSlots(size_t nodes_on_host) { return std::max<size_t>(4, nodes_on_host / 48); }

Group SourcesFor(const pb::GenerationStatus& wanted, const Group& group) {
  Group sources;
  for (const pb::NodeStatus* peer : group) {
    const pb::GenerationStatus* held = FindGeneration(*peer, wanted.generation());
    if (held == nullptr || StateOnDisk(*held) < pb::GenerationStatus::FETCHED) continue;
    if (!absl::c_linear_search(wanted.failed_peers(), peer->member().peer_address())) sources.push_back(peer);
  }
  return sources;
}

const pb::NodeStatus* FreeSource(const Group& sources, const pb::NodeStatus& node, Usage& usage) {
  const auto copies = [&](const pb::NodeStatus* peer) { return usage.copies[peer->member().peer_address()]; };
  const pb::NodeStatus* best = std::ranges::min(sources, {}, [&](const pb::NodeStatus* peer) {
    return std::tuple(copies(peer), peer->member().zone() != node.member().zone());
  });
  return copies(best) < FetchPlanner::kMostCopiesFromPeer ? best : nullptr;
}

}  // namespace

std::vector<FetchPlanner::Need> FetchPlanner::NeedsOf(const pb::Record& record,
                                                      const std::vector<Group>& groups) {
  std::vector<Need> needs;
  for (const Group& group : groups) {
    for (const pb::NodeStatus* node : group) {
      for (const pb::GenerationStatus& held : node->generations()) {
        if (StateOnDisk(held) != pb::GenerationStatus::WAITING &&
            StateOnDisk(held) != pb::GenerationStatus::FETCHING)
          continue;
        needs.push_back({node, &held, &group, SourcesFor(held, group)});
      }
    }
  }
  // Serving comes before a rollout, then whoever has nobody ready. The tower is the largest file, so the
  // gateways start first. A node that has had its turn goes behind one that has not.
  const auto rank = [&](const Need& need) {
    const auto reader = readers_.find(need.name());
    return std::tuple(need.id() != record.floor().id(), CountReady(*need.group, need.held->generation()) > 0,
                      !IsGateway(*need.node),
                      reader == readers_.end() ? Instant::min() : reader->second.progressed);
  };
  std::ranges::stable_sort(needs, {}, rank);
  return needs;
}

bool FetchPlanner::StillGood(const Need& need, const pb::FetchOrder& order, Instant now) {
  if (order.generation() != need.id()) return false;
  if (!order.peer_address().empty()) {
    return absl::c_any_of(need.sources, [&](const pb::NodeStatus* peer) {
      return peer->member().peer_address() == order.peer_address();
    });
  }
  const Reader current{need.held->bytes_done(), now};
  Reader& reader = readers_.try_emplace(need.name(), current).first->second;
  if (reader.bytes_done != current.bytes_done) reader = current;
  return now - reader.progressed < kStallTime;
}

void FetchPlanner::Update(const pb::Record& record, const LiveNodes& nodes, Instant now, Plans& plans) {
  const std::vector<Group> groups = GroupsOf(nodes, record.config());
  std::vector<Need> needs = NeedsOf(record, groups);
  Usage usage;
  std::map<std::string, size_t> nodes_on_host;
  for (const Group& group : groups) {
    for (const pb::NodeStatus* node : group) ++nodes_on_host[node->member().host()];
  }
  // The rate is shared among no more readers than can run at once, or part of it would go unused.
  size_t turns = 0;
  for (const auto& [host, count] : nodes_on_host) turns += StagingSlots(count);
  const size_t slots = std::min({size_t{cap_.readers}, groups.size(), turns});
  // An empty address means the store.
  const auto give = [&](Need& need, const std::string& peer_address) {
    const std::string& host = need.node->member().host();
    const bool staging = need.id() != record.floor().id();
    if (staging && usage.staging[host] >= StagingSlots(nodes_on_host[host])) return false;
    if (!peer_address.empty()) {
      ++usage.copies[peer_address];
    } else if (usage.store_reads.size() >= slots ||
               !usage.store_reads.emplace(need.group, need.id()).second) {
      return false;
    }
    usage.staging[host] += staging ? 1 : 0;
    need.order.emplace().set_generation(need.id());
    need.order->set_peer_address(peer_address);
    if (peer_address.empty()) {
      need.order->set_bytes_per_second(cap_.bytes_per_second / slots);
    } else if (staging && record.floor().id() != 0 && nodes_on_host.size() > 1) {
      need.order->set_bytes_per_second(kStagingCopyRate);
    }
    return true;
  };

  for (Need& need : needs) {
    for (const pb::FetchOrder& order : plans.at(need.name()).orders()) {
      if (StillGood(need, order, now)) give(need, order.peer_address());
    }
  }
  for (Need& need : needs) {
    if (need.order) continue;
    if (need.sources.empty()) {
      if (give(need, "")) readers_[need.name()] = {need.held->bytes_done(), now};
    } else if (const pb::NodeStatus* source = FreeSource(need.sources, *need.node, usage)) {
      give(need, source->member().peer_address());
    }
  }

  for (auto& [name, plan] : plans) plan.clear_orders();
  for (const Need& need : needs) {
    if (need.order) *plans.at(need.name()).add_orders() = *need.order;
  }
  std::erase_if(readers_, [&](const auto& entry) { return !nodes.contains(entry.first); });
}

}  // namespace genpin
