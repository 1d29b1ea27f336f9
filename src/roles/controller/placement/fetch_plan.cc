#include "roles/controller/placement/fetch_plan.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <set>
#include <tuple>

#include "absl/algorithm/container.h"
#include "rollout/record/fleet/assignment.h"

namespace genpin {

// A node that lacks the files of a shard, or a gateway's.
struct FetchPlanner::Need {
  const pb::NodeStatus* node;
  const pb::GenerationStatus* held;
  Group sources;  // peers that have the files, and have not failed this node
  bool served;    // some node is ready with them
  std::optional<pb::FetchOrder> order;

  const std::string& name() const { return node->member().name(); }
  const std::string& host() const { return node->member().host(); }
  uint64_t id() const { return held->generation().id(); }
  std::pair<uint64_t, int64_t> files() const {
    return {id(), held->has_shard() ? int64_t{held->shard()} : -1};
  }
};

namespace {

// For each machine. Copies share its link with the frames of the serving generation, which would queue
// behind them.
constexpr uint64_t kCopyRate = 160'000'000;
// A node gets further orders up to both of these, so that it does not wait for each small shard.
// With thousands of shards it gets more, since each round of orders costs a write of its whole status.
constexpr size_t kMostOrders = 8;
constexpr size_t kMostRounds = 16;
constexpr uint64_t kMostOrderedBytes = 64 << 20;

// What the orders given so far take up. Sets hold nodes' names.
struct Usage {
  struct Queue {
    bool full(size_t shards) const {
      return orders >= std::max(kMostOrders, shards / kMostRounds) || bytes >= kMostOrderedBytes;
    }

    size_t orders = 0;
    uint64_t bytes = 0;
  };
  using Nodes = std::set<std::string_view>;

  std::set<std::pair<uint64_t, int64_t>> store_reads;
  Nodes readers;
  std::map<std::string_view, Nodes> copiers;  // by the source's address
  std::map<std::string_view, Nodes> staging;  // those that fetch the staged generation, by host
  std::map<std::string_view, Queue> queues;   // by node
};

bool Admits(const Usage::Nodes& nodes, size_t most, std::string_view name) {
  return nodes.size() < most || nodes.contains(name);
}

// Nodes that share a host take turns, since together they would take its cores and its disk from serving.
size_t StagingSlots(size_t nodes_on_host) {
  return std::min(nodes_on_host, std::max<size_t>(4, nodes_on_host / 48));
}

uint64_t BytesDone(const pb::NodeStatus& node) {
  uint64_t bytes = 0;
  for (const pb::GenerationStatus& held : node.generations()) bytes += held.bytes_done();
  return bytes;
}

Group SourcesFor(const pb::GenerationStatus& wanted, const Group& group) {
  Group sources;
  for (const pb::NodeStatus* peer : group) {
    const pb::GenerationStatus* held = FindCopy(*peer, wanted.generation(), wanted.shard());
    if (held == nullptr || StateOnDisk(*held) < pb::GenerationStatus::FETCHED) continue;
    if (!absl::c_linear_search(wanted.failed_peers(), peer->member().peer_address())) sources.push_back(peer);
  }
  return sources;
}

const std::string& LeastBusy(const Group& sources, const pb::NodeStatus& node, Usage& usage) {
  const auto rank = [&](const pb::NodeStatus* peer) {
    const Usage::Nodes& copiers = usage.copiers[peer->member().peer_address()];
    return std::tuple(copiers.size() - copiers.count(node.member().name()),
                      peer->member().zone() != node.member().zone());
  };
  return std::ranges::min(sources, {}, rank)->member().peer_address();
}

}  // namespace

std::vector<FetchPlanner::Need> FetchPlanner::NeedsOf(const pb::Record& record, const LiveNodes& nodes) {
  std::vector<Need> needs;
  for (const pb::GenerationRef& generation : {record.floor(), record.staged()}) {
    const std::vector<Group> groups = GroupsOf(nodes, record.config(), generation);
    for (uint32_t index = 0; index < groups.size(); ++index) {
      for (const pb::NodeStatus* node : groups[index]) {
        const pb::GenerationStatus* held = FindCopy(*node, generation, index);
        if (held == nullptr || (StateOnDisk(*held) != pb::GenerationStatus::WAITING &&
                                StateOnDisk(*held) != pb::GenerationStatus::FETCHING))
          continue;
        needs.push_back(
            {node, held, SourcesFor(*held, groups[index]), CountReady(groups[index], generation, index) > 0});
      }
    }
  }
  // Serving comes before a rollout, then whoever has nobody ready. The tower is the largest file, so the
  // gateways start first. A node that has had its turn goes behind one that has not.
  const auto rank = [&](const Need& need) {
    const auto reader = readers_.find(need.name());
    return std::tuple(need.id() != record.floor().id(), need.served, !IsGateway(*need.node),
                      reader == readers_.end() ? Instant::min() : reader->second.progressed);
  };
  std::ranges::stable_sort(needs, {}, rank);
  return needs;
}

bool FetchPlanner::StillGood(const Need& need, const pb::FetchOrder& order, uint64_t bytes_done,
                             Instant now) {
  if (!order.peer_address().empty()) {
    return absl::c_any_of(need.sources, [&](const pb::NodeStatus* peer) {
      return peer->member().peer_address() == order.peer_address();
    });
  }
  const Reader current{bytes_done, now};
  Reader& reader = readers_.try_emplace(need.name(), current).first->second;
  if (reader.bytes_done != current.bytes_done) reader = current;
  return now - reader.progressed < kStallTime;
}

void FetchPlanner::Update(const pb::Record& record, const LiveNodes& nodes, Instant now, Plans& plans) {
  std::vector<Need> needs = NeedsOf(record, nodes);
  Usage usage;
  std::map<std::string_view, size_t> nodes_on_host;
  for (const pb::NodeStatus& node : std::views::values(nodes)) ++nodes_on_host[node.member().host()];
  // The rate is shared among no more readers than can run at once, or part of it would go unused.
  size_t turns = 0;
  for (const auto& [host, count] : nodes_on_host) turns += StagingSlots(count);
  const size_t groups =
      size_t{1} + ShardCount(record.has_staged() ? record.staged() : record.floor(), record.config());
  const size_t slots = std::min({size_t{cap_.readers}, groups, turns});
  // An empty address means the store.
  const auto give = [&](Need& need, const std::string& peer_address) {
    const bool staging = need.id() != record.floor().id();
    const bool from_store = peer_address.empty();
    const size_t host_slots = StagingSlots(nodes_on_host[need.host()]);
    Usage::Nodes& sharers = from_store ? usage.readers : usage.copiers[peer_address];
    Usage::Queue& queue = usage.queues[need.name()];
    if ((staging && !Admits(usage.staging[need.host()], host_slots, need.name())) ||
        !Admits(sharers, from_store ? slots : kMostCopiesFromPeer, need.name()) ||
        (from_store && !usage.store_reads.insert(need.files()).second)) {
      return false;
    }
    sharers.insert(need.name());
    if (staging) usage.staging[need.host()].insert(need.name());
    ++queue.orders;
    queue.bytes += need.held->bytes_total() != 0 ? need.held->bytes_total() : kMostOrderedBytes;
    need.order.emplace().set_generation(need.id());
    if (need.held->has_shard()) need.order->set_shard(need.held->shard());
    need.order->set_peer_address(peer_address);
    if (from_store) {
      need.order->set_bytes_per_second(cap_.bytes_per_second / slots);
    } else if ((staging || need.served) && record.floor().id() != 0 && nodes_on_host.size() > 1) {
      need.order->set_bytes_per_second(kCopyRate / host_slots);
    }
    return true;
  };

  std::map<std::string_view, uint64_t> bytes_done;
  std::map<std::tuple<std::string_view, uint64_t, uint32_t>, const pb::FetchOrder*> given;
  for (const auto& [name, plan] : plans) {
    if (plan.orders().empty() || !nodes.contains(name)) continue;
    bytes_done[name] = BytesDone(nodes.at(name));
    for (const pb::FetchOrder& order : plan.orders())
      given[{name, order.generation(), order.shard()}] = &order;
  }
  for (Need& need : needs) {
    const auto order = given.find({need.name(), need.id(), need.held->shard()});
    if (order != given.end() && StillGood(need, *order->second, bytes_done.at(need.name()), now))
      give(need, order->second->peer_address());
  }
  // In each generation the store's readers come first, as the others wait for them.
  for (const uint64_t id : {record.floor().id(), record.staged().id()}) {
    const auto open = [&](const Need& need) {
      return need.id() == id && !need.order && !usage.queues[need.name()].full(groups);
    };
    for (Need& need : needs) {
      if (!open(need) || !need.sources.empty()) continue;
      const bool reading = usage.readers.contains(need.name());
      if (give(need, "") && !reading) readers_[need.name()] = {BytesDone(*need.node), now};
    }
    for (Need& need : needs) {
      if (open(need) && !need.sources.empty()) give(need, LeastBusy(need.sources, *need.node, usage));
    }
  }

  for (auto& [name, plan] : plans) plan.clear_orders();
  for (const Need& need : needs) {
    if (need.order) *plans.at(need.name()).add_orders() = *need.order;
  }
  std::erase_if(readers_, [&](const auto& entry) { return !nodes.contains(entry.first); });
}

}  // namespace genpin
