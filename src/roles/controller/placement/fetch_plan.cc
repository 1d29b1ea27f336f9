#include "roles/controller/placement/fetch_plan.h"

#include <algorithm>
#include <cstring>
#include <deque>
#include <optional>
#include <ranges>
#include <set>
#include <span>
#include <tuple>

#include "absl/algorithm/container.h"
#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "absl/container/node_hash_map.h"
#include "absl/functional/function_ref.h"
#include "rollout/record/fleet/assignment.h"

namespace genpin {

// A node that has some files, and those that are to copy from it.
struct FetchPlanner::Source {
  std::string_view address;
  std::string_view zone;
  absl::InlinedVector<const pb::NodeStatus*, kMostCopiesFromPeer> copiers;

  size_t CopiersBut(const pb::NodeStatus* node) const {
    return copiers.size() - absl::c_count(copiers, node);
  }
};

// Needs point into this.
struct FetchPlanner::Sources {
  Source& Of(const pb::NodeStatus& node) {
    Source& source = by_address[node.member().peer_address()];
    source.address = node.member().peer_address();
    source.zone = node.member().zone();
    return source;
  }

  absl::node_hash_map<std::string_view, Source> by_address;
  std::deque<std::vector<Source*>> of_groups;
};

// A node that lacks the files of a shard, or a gateway's.
struct FetchPlanner::Need {
  const pb::NodeStatus* node;
  const pb::GenerationStatus* held;
  std::span<Source* const> sources;  // the peers that have the files, which all of a group share
  size_t ready;                      // nodes that are ready with them
  bool stays_in_zone;                // so many peers have failed it that the zone may be cut off
  bool occupied;                     // the node has something else to finish first
  size_t unread = 0;                 // of this and the node's later needs, those that no peer has either
  std::optional<pb::FetchOrder> order;

  const std::string& name() const { return node->member().name(); }
  const std::string& host() const { return node->member().host(); }
  uint64_t id() const { return held->generation().id(); }
  std::pair<uint64_t, int64_t> files() const {
    return {id(), held->has_shard() ? int64_t{held->shard()} : -1};
  }
  bool MayCopyFrom(const Source* source) const {
    return !absl::c_linear_search(held->failed_peers(), source->address) &&
           (!stays_in_zone || source->zone == node->member().zone());
  }
  // Null if it may copy from none. One of its own zone is worth waiting for.
  Source* LeastBusySource() const {
    const std::string_view zone = node->member().zone();
    const auto rank = [&](const Source* one) { return std::pair(one->zone != zone, one->CopiersBut(node)); };
    auto usable = std::views::filter(sources, [&](const Source* one) { return MayCopyFrom(one); });
    return usable.empty() ? nullptr : *std::ranges::min_element(usable, {}, rank);
  }
};

// The gateways that pass one generation's files on as they arrive. It grows only from those that have an
// order, so each is fed by the store or by a whole copy in the end.
class FetchPlanner::Tree {
 public:
  using Give = absl::FunctionRef<bool(Need&, std::string_view peer_address)>;

  Tree(Sources& sources, Give give) : sources_(sources), give_(give) {}

  // `earlier` is whom it has copied from so far, and stays if it can, since that one is ahead of it.
  void Add(Need& need, std::string_view earlier) {
    needs_.push_back(&need);
    earlier_.emplace(earlier, &need);
  }

  void Grow() {
    std::vector<Need*> roots;
    absl::c_copy_if(needs_, std::back_inserter(roots),
                    [](const Need* need) { return need->order.has_value(); });
    for (Need* root : roots) Open(*root);
    for (Need* need : needs_) {
      // The nearest to a root, and of its own zone if there is one.
      const auto usable = [&](const Source* one) { return Fits(*need, *one); };
      auto found = absl::c_find_if(
          open_, [&](const Source* one) { return one->zone == need->node->member().zone() && usable(one); });
      if (found == open_.end()) found = absl::c_find_if(open_, usable);
      if (found != open_.end()) Attach(*need, **found);
    }
  }

 private:
  static bool Fits(const Need& need, const Source& source) {
    return !need.order && source.copiers.size() < kMostCopiesPassedOn && need.MayCopyFrom(&source);
  }

  void Attach(Need& need, const Source& source) {
    if (Fits(need, source) && give_(need, source.address)) Open(need);
  }

  void Open(const Need& need) {
    Source& source = sources_.Of(*need.node);
    open_.push_back(&source);
    for (auto [next, end] = earlier_.equal_range(source.address); next != end; ++next)
      Attach(*next->second, source);
  }

  Sources& sources_;
  Give give_;
  std::vector<Need*> needs_;
  std::multimap<std::string_view, Need*> earlier_;
  std::vector<Source*> open_;
};

namespace {

// For each machine. Copies share its link with the frames of the serving generation, which would queue
// behind them.
constexpr uint64_t kCopyRate = 160'000'000;
constexpr size_t kCopiesForACutover = 2;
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
  absl::flat_hash_map<std::string_view, Nodes> staging;  // those that fetch the staged generation, by host
  absl::flat_hash_map<std::string_view, Queue> queues;   // by node
};

bool Admits(const Usage::Nodes& nodes, size_t most, std::string_view name) {
  return nodes.size() < most || nodes.contains(name);
}

// A node that has the generation's manifest, which tells it the number of items. Empty if there is none.
std::string_view ManifestPeer(const pb::ClusterConfig& config, const LiveNodes& nodes,
                              const pb::GenerationStatus& lacking) {
  for (const pb::NodeStatus& node : std::views::values(nodes)) {
    if (!BelongsTo(node, config) || node.member().draining()) continue;
    const auto has_it = [&](const pb::GenerationStatus& held) {
      return held.items() != 0 && held.generation().manifest() == lacking.generation().manifest();
    };
    if (absl::c_any_of(node.generations(), has_it)) return node.member().peer_address();
  }
  return "";
}

// Nodes that share a host take turns, since together they would take its cores and its disk from serving.
size_t StagingSlots(size_t nodes_on_host) {
  return std::min(nodes_on_host, std::max<size_t>(4, nodes_on_host / 48));
}

// Each that is cut off takes seconds to fail, and a large fleet has dozens for each file.
bool SeveralPeersFailed(const pb::NodeStatus& node) {
  std::set<std::string_view> failed;
  for (const pb::GenerationStatus& held : node.generations())
    failed.insert(held.failed_peers().begin(), held.failed_peers().end());
  return failed.size() > 1;
}

bool IsFetchingWell(const pb::NodeStatus& node) {
  bool lacks = false;
  for (const pb::GenerationStatus& held : node.generations()) {
    if (!held.problem().empty()) return false;
    lacks |= StateOnDisk(held) < pb::GenerationStatus::FETCHED;
  }
  return lacks;
}

bool HasToLoad(const pb::GenerationStatus& held) {
  return (held.state() == pb::GenerationStatus::FETCHED || held.state() == pb::GenerationStatus::LOADING) &&
         held.problem().empty();
}

// A small shard is done by the time that an order arrives.
bool Occupies(const pb::GenerationStatus& held) {
  return held.has_shard() && held.bytes_total() >= kMostOrderedBytes &&
         (held.state() == pb::GenerationStatus::FETCHING || HasToLoad(held));
}

bool PassesFilesOn(const pb::NodeStatus& node) {
  return IsGateway(node) && strverscmp(node.member().release().version().c_str(), "0.8.0") >= 0;
}

// Then the stored file may be damaged, and each try would be passed on to all.
bool NoGatewayHasItAndOneFailed(const LiveNodes& nodes, uint64_t id) {
  bool failed = false;
  for (const pb::NodeStatus& node : std::views::values(nodes)) {
    for (const pb::GenerationStatus& held : node.generations()) {
      if (held.has_shard() || held.generation().id() != id) continue;
      if (StateOnDisk(held) >= pb::GenerationStatus::FETCHED) return false;
      failed |= !held.problem().empty();
    }
  }
  return failed;
}

uint64_t BytesDone(const pb::NodeStatus& node) {
  uint64_t bytes = 0;
  for (const pb::GenerationStatus& held : node.generations()) bytes += held.bytes_done();
  return bytes;
}

}  // namespace

std::vector<FetchPlanner::Need> FetchPlanner::NeedsOf(const Records& records, const LiveNodes& nodes,
                                                      Sources& all) {
  std::vector<Need> needs;
  std::set<std::string> confined;
  std::set<const pb::NodeStatus*> occupied;
  for (const auto& [name, node] : nodes) {
    if (absl::c_any_of(node.generations(), Occupies)) occupied.insert(&node);
    if (IsFetchingWell(node) && (confined_.contains(name) || SeveralPeersFailed(node))) confined.insert(name);
  }
  confined_ = std::move(confined);
  for (const pb::GenerationRef& generation : records.Wanted()) {
    const std::vector<Group> groups = GroupsOf(nodes, records.config(), generation);
    for (uint32_t index = 0; index < groups.size(); ++index) {
      std::vector<Source*>& sources = all.of_groups.emplace_back();
      for (const pb::NodeStatus* node : groups[index]) {
        const pb::GenerationStatus* held = FindCopy(*node, generation, index);
        if (held == nullptr || StateOnDisk(*held) < pb::GenerationStatus::FETCHED) continue;
        sources.push_back(&all.Of(*node));
      }
      const size_t ready = CountReady(groups[index], generation, index);
      for (const pb::NodeStatus* node : groups[index]) {
        const pb::GenerationStatus* held = FindCopy(*node, generation, index);
        if (held == nullptr || (StateOnDisk(*held) != pb::GenerationStatus::WAITING &&
                                StateOnDisk(*held) != pb::GenerationStatus::FETCHING))
          continue;
        needs.push_back(
            {node, held, sources, ready, confined_.contains(node->member().name()), occupied.contains(node)});
      }
    }
  }
  absl::flat_hash_map<const pb::NodeStatus*, size_t> unread;
  for (Need& need : std::views::reverse(needs)) {
    if (need.sources.empty()) need.unread = ++unread[need.node];
  }
  // Serving comes before a rollout, then whoever has nobody ready, or no spare. The tower is the largest
  // file, so the gateways start first. A turn would lie unused on a node that is occupied, so that goes
  // behind one that can begin at once. A node that has had its turn goes behind one that has not. Then comes
  // the set with the most left to read, so that all sets copy while the store is read.
  const auto rank = [&](const Need& need) {
    const auto reader = readers_.find(need.name());
    return std::tuple(!records.IsFloor(need.id()), std::min(need.ready, kCopiesForACutover),
                      !IsGateway(*need.node), need.occupied,
                      reader == readers_.end() ? Instant::min() : reader->second.progressed,
                      SIZE_MAX - need.unread);
  };
  std::ranges::stable_sort(needs, {}, rank);
  return needs;
}

bool FetchPlanner::StillGood(const Need& need, const pb::FetchOrder& order, uint64_t bytes_done,
                             Instant now) {
  if (!order.peer_address().empty()) {
    return absl::c_any_of(need.sources, [&](const Source* peer) {
      return peer->address == order.peer_address() && need.MayCopyFrom(peer);
    });
  }
  const Reader current{bytes_done, now};
  Reader& reader = readers_.try_emplace(need.name(), current).first->second;
  if (reader.bytes_done != current.bytes_done) reader = current;
  return now - reader.progressed < kStallTime;
}

std::vector<const pb::NodeStatus*> FetchPlanner::StillLoading(const Records& records, const LiveNodes& nodes,
                                                              Instant now) {
  const auto unloaded = [&](const pb::GenerationStatus& held) {
    return HasToLoad(held) && !records.IsFloor(held.generation().id());
  };
  std::vector<const pb::NodeStatus*> loading;
  std::map<std::string, Loader> loaders;
  for (const auto& [name, node] : nodes) {
    const Loader current{absl::c_count_if(node.generations(), unloaded), now};
    if (current.unloaded == 0) continue;
    const auto known = loaders_.find(name);
    const bool same = known != loaders_.end() && known->second.unloaded == current.unloaded;
    const Loader& loader = loaders[name] = same ? known->second : current;
    if (now - loader.progressed < kStallTime) loading.push_back(&node);
  }
  loaders_ = std::move(loaders);
  return loading;
}

void FetchPlanner::Update(const Records& records, const LiveNodes& nodes, Instant now, Plans& plans) {
  Sources sources;
  std::vector<Need> needs = NeedsOf(records, nodes, sources);
  Usage usage;
  absl::flat_hash_map<std::string_view, size_t> nodes_on_host;
  for (const pb::NodeStatus& node : std::views::values(nodes)) ++nodes_on_host[node.member().host()];
  // The rate is shared among no more readers than can run at once, or part of it would go unused.
  size_t turns = 0;
  for (const auto& [host, count] : nodes_on_host) turns += StagingSlots(count);
  // Of the generation that most orders are for.
  const std::vector<pb::GenerationRef> wanted = records.Wanted();
  const auto staged = absl::c_find_if(wanted, [&](const auto& one) { return !records.Serves(one.id()); });
  const size_t groups =
      size_t{1} + ShardCount(staged != wanted.end() ? *staged : records.Leading().floor(), records.config());
  const size_t slots = std::min({size_t{cap_.readers}, groups, turns});
  const auto has_turn = [&](const Need& need) {
    return records.IsFloor(need.id()) ||
           Admits(usage.staging[need.host()], StagingSlots(nodes_on_host[need.host()]), need.name());
  };
  // An empty address means the store.
  const auto give = [&](Need& need, std::string_view peer_address) {
    const bool staging = !records.IsFloor(need.id());
    const bool from_store = peer_address.empty();
    const size_t host_slots = StagingSlots(nodes_on_host[need.host()]);
    Usage::Queue& queue = usage.queues[need.name()];
    if (!has_turn(need)) return false;
    if (from_store) {
      if (!Admits(usage.readers, slots, need.name()) || !usage.store_reads.insert(need.files()).second)
        return false;
      usage.readers.insert(need.name());
    } else {
      Source& source = sources.by_address.at(peer_address);
      if (source.CopiersBut(need.node) >= kMostCopiesFromPeer) return false;
      if (!absl::c_linear_search(source.copiers, need.node)) source.copiers.push_back(need.node);
    }
    if (staging) usage.staging[need.host()].insert(need.name());
    ++queue.orders;
    queue.bytes += need.held->bytes_total() != 0 ? need.held->bytes_total() : kMostOrderedBytes;
    need.order.emplace().set_generation(need.id());
    if (need.held->has_shard()) need.order->set_shard(need.held->shard());
    need.order->set_peer_address(peer_address);
    if (from_store) {
      need.order->set_bytes_per_second(cap_.bytes_per_second / slots);
      if (need.held->items() == 0)
        need.order->set_manifest_peer(ManifestPeer(records.config(), nodes, *need.held));
    } else if ((staging || need.ready > 0) && records.Leading().floor().id() != 0 &&
               nodes_on_host.size() > 1) {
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
  for (const pb::NodeStatus* node : StillLoading(records, nodes, now))
    usage.staging[node->member().host()].insert(node->member().name());
  // In each generation the store's readers come first, as the others wait for them.
  for (const pb::GenerationRef& generation : wanted) {
    const uint64_t id = generation.id();
    const auto open = [&](const Need& need) {
      return need.id() == id && !need.order && !usage.queues[need.name()].full(groups) && has_turn(need);
    };
    for (Need& need : needs) {
      if (!open(need) ||
          absl::c_any_of(need.sources, [&](const Source* one) { return need.MayCopyFrom(one); }))
        continue;
      const bool reading = usage.readers.contains(need.name());
      if (give(need, "") && !reading) readers_[need.name()] = {BytesDone(*need.node), now};
    }
    for (Need& need : needs) {
      if (const Source* source = open(need) ? need.LeastBusySource() : nullptr) give(need, source->address);
    }
    if (records.Serves(id) || NoGatewayHasItAndOneFailed(nodes, id)) continue;
    const auto give_if_open = [&](Need& need, std::string_view peer) {
      return open(need) && give(need, peer);
    };
    Tree tree(sources, give_if_open);
    for (Need& need : needs) {
      if (need.id() != id || !PassesFilesOn(*need.node)) continue;
      const auto order = given.find({need.name(), id, 0});
      tree.Add(need, order == given.end() ? std::string_view() : order->second->peer_address());
    }
    tree.Grow();
  }

  for (auto& [name, plan] : plans) plan.clear_orders();
  for (const Need& need : needs) {
    if (need.order) *plans.at(need.name()).add_orders() = *need.order;
  }
  std::erase_if(readers_, [&](const auto& entry) { return !nodes.contains(entry.first); });
}

}  // namespace genpin
