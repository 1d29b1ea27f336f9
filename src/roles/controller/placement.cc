#include "roles/controller/placement.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "absl/algorithm/container.h"
#include "rollout/record/assignment.h"

namespace genpin {

struct Placement::Round {
  struct Replica {
    const pb::NodeStatus* node;
    pb::Assignment* assignment;  // in its plan
    pb::Assignment before;       // this round
    pb::Assignment former;       // of its last incarnation, if this one is new
    bool drained;
  };

  const pb::Record& record;
  Plans& plans;
  const Instant now;
  std::vector<Replica> replicas;  // the drained ones last
};

namespace {

using Layout = pb::Assignment::Layout;

// Of a node's limit. The rest is for requests.
constexpr double kMemoryForShards = 0.9;

std::set<uint32_t> SetOf(const Layout& layout) { return {layout.shards().begin(), layout.shards().end()}; }

void SetLayout(Layout layout, pb::Assignment& assignment) {
  auto& layouts = *assignment.mutable_layouts();
  const auto place = std::ranges::find(layouts, layout.shard_count(), &Layout::shard_count);
  const bool empty = layout.shards().empty() && layout.leaving().empty();
  if (place == layouts.end()) {
    if (!empty) layouts.Add(std::move(layout));
  } else if (empty) {
    layouts.erase(place);
  } else {
    *place = std::move(layout);
  }
}

// The floor and the staged generation, as far as they have this count.
std::vector<pb::GenerationRef> GenerationsWith(uint32_t shard_count, const pb::Record& record) {
  std::vector<pb::GenerationRef> generations;
  for (const pb::GenerationRef& generation : {record.floor(), record.staged()}) {
    if (generation.id() != 0 && ShardCount(generation, record.config()) == shard_count)
      generations.push_back(generation);
  }
  return generations;
}

// A rollback finds the predecessor's layout on the disks. And the node may be ahead of a restored etcd.
void DropUnusedLayouts(const pb::Record& record, const pb::NodeStatus& node, pb::Assignment& assignment) {
  std::set<uint32_t> used = {ShardCount(record)};
  for (const pb::GenerationRef& generation : {record.staged(), record.predecessor(), node.floor()}) {
    if (generation.id() != 0) used.insert(ShardCount(generation, record.config()));
  }
  auto& layouts = *assignment.mutable_layouts();
  layouts.erase(std::remove_if(layouts.begin(), layouts.end(),
                               [&](const Layout& layout) { return !used.contains(layout.shard_count()); }),
                layouts.end());
}

// The most that a replica owns or, if it is lost, owned.
size_t MostOwned(uint32_t shard_count, const Plans& plans) {
  size_t most = 0;
  for (const pb::NodePlan& plan : std::views::values(plans))
    most = std::max<size_t>(most, LayoutOf(plan.assignment(), shard_count).shards_size());
  return most;
}

// 0 until some node knows.
uint64_t LargestShard(uint32_t shard_count, const pb::ClusterConfig& config, const pb::NodeStatus& node) {
  uint64_t bytes = 0;
  for (const pb::GenerationStatus& held : node.generations()) {
    if (ShardCount(held.generation(), config) == shard_count) bytes = std::max(bytes, held.load_bytes());
  }
  return bytes;
}

// So many that the next generation still fits beside them.
size_t RoomOf(const pb::NodeStatus& node, uint64_t shard_bytes) {
  if (shard_bytes == 0 || node.memory_limit() == 0) return SIZE_MAX;
  return std::max<size_t>(1, static_cast<size_t>(kMemoryForShards * node.memory_limit()) / (2 * shard_bytes));
}

}  // namespace

void Placement::Update(const pb::Record& record, const LiveNodes& nodes, Instant now, Plans& plans) {
  Round round{.record = record, .plans = plans, .now = now};
  Enroll(nodes, round);
  std::set<uint32_t> counts = {ShardCount(record)};
  if (record.has_staged()) counts.insert(ShardCount(record.staged(), record.config()));
  std::erase_if(layouts_, [&](const auto& entry) { return !counts.contains(entry.first); });
  for (const uint32_t shard_count : counts) Place(shard_count, round);
  for (const Round::Replica& replica : round.replicas) {
    DropUnusedLayouts(record, *replica.node, *replica.assignment);
    if (replica.assignment->SerializeAsString() != replica.before.SerializeAsString())
      replica.assignment->set_version(replica.before.version() + 1);
  }
  ForgetLost(record, nodes, now, plans);
}

// A replica that has just started keeps the shards on its disk.
void Placement::Enroll(const LiveNodes& nodes, Round& round) {
  for (const auto& [name, node] : nodes) {
    if (!BelongsTo(node, round.record.config())) continue;
    const pb::Member& member = node.member();
    if (!first_join_ || (!IsGateway(node) && !round.plans.contains(name))) {
      if (!first_join_ || Settled(round.now)) first_join_ = round.now;
      last_join_ = round.now;
    }
    pb::NodePlan& plan = round.plans[name];
    pb::Assignment former;
    if (plan.incarnation() != member.incarnation()) {
      former = plan.assignment();
      plan.Clear();
    }
    plan.set_incarnation(member.incarnation());
    plan.set_zone(member.zone());
    plan.set_role(member.role());
    if (IsGateway(node) || member.draining() || !member.has_release()) continue;
    if (!plan.has_assignment() || plan.assignment().version() < member.assignment().version())
      *plan.mutable_assignment() = member.assignment();
    round.replicas.push_back({&node, plan.mutable_assignment(), plan.assignment(), std::move(former),
                              IsDrained(round.record, member)});
  }
  std::ranges::stable_partition(round.replicas, std::not_fn(&Round::Replica::drained));
}

bool Placement::Settled(Instant now) const {
  return first_join_ &&
         now - last_join_ >= std::clamp<Duration>(last_join_ - *first_join_, kShortestLull, kLongestLull);
}

void Placement::Place(uint32_t shard_count, Round& round) {
  const pb::Record& record = round.record;
  uint64_t shard_bytes = 0;
  for (const Round::Replica& replica : round.replicas)
    shard_bytes = std::max(shard_bytes, LargestShard(shard_count, record.config(), *replica.node));
  std::vector<ShardMap::Process> processes;
  for (const Round::Replica& replica : round.replicas) {
    if (replica.drained) break;
    const pb::Member& member = replica.node->member();
    processes.push_back({.machine = member.host(),
                         .zone = member.zone(),
                         .cores = static_cast<double>(std::max(1U, member.cores())),
                         .room = RoomOf(*replica.node, shard_bytes),
                         .shards = SetOf(LayoutOf(*replica.assignment, shard_count)),
                         .former = SetOf(LayoutOf(replica.former, shard_count)),
                         .serves = !member.ready().empty()});
  }
  ShardMap map(shard_count, record.config().replicas(), std::move(processes));
  Arrange(shard_count, round, map);

  const std::vector<pb::GenerationRef> generations = GenerationsWith(shard_count, record);
  const size_t enough = std::clamp<size_t>(map.processes().size(), 1, record.config().replicas());
  const auto still_needed = [&](const pb::NodeStatus& node, uint32_t shard) {
    // New owners never load the predecessor, which gateways may ask for until the acknowledgement.
    if (record.acknowledged() < record.floor().id() && IsReady(node, record.predecessor(), shard))
      return true;
    if (absl::c_none_of(generations, [&](const auto& one) { return IsReady(node, one, shard); }))
      return false;
    Group owners;
    for (const size_t owner : map.owners(shard)) owners.push_back(round.replicas[owner].node);
    return absl::c_any_of(generations,
                          [&](const auto& one) { return CountReady(owners, one, shard) < enough; });
  };
  for (size_t index = 0; index < round.replicas.size(); ++index) {
    const Round::Replica& replica = round.replicas[index];
    Layout layout;
    layout.set_shard_count(shard_count);
    if (!replica.drained) {
      const std::set<uint32_t>& shards = map.processes()[index].shards;
      layout.mutable_shards()->Assign(shards.begin(), shards.end());
    }
    for (const uint32_t shard : HeldShards(*replica.assignment, shard_count)) {
      if (!absl::c_binary_search(layout.shards(), shard) && still_needed(*replica.node, shard))
        layout.add_leaving(shard);
    }
    SetLayout(std::move(layout), *replica.assignment);
  }
}

void Placement::Arrange(uint32_t shard_count, const Round& round, ShardMap& map) {
  const size_t replicas = round.record.config().replicas();
  const size_t count = map.processes().size();
  const bool settled = Settled(round.now);
  const size_t most = MostOwned(shard_count, round.plans);

  // A new layout waits until it is known among how many it is shared.
  if (most == 0) {
    if (count < shard_count * replicas && (!settled || count < std::min<size_t>(replicas, shard_count)))
      return;
    const bool one_each = count >= shard_count * replicas;
    map.Fill([&](size_t taker, uint32_t) { return !one_each || map.processes()[taker].shards.empty(); });
    one_each ? map.Spread() : map.Balance();
    return map.AddSpares();
  }

  // A process with nothing replaces a lost one.
  std::vector<bool> idle;
  for (const ShardMap::Process& process : map.processes()) idle.push_back(process.shards.empty());
  map.Fill([&](size_t taker, uint32_t shard) {
    const ShardMap::Process& process = map.processes()[taker];
    return idle[taker] && process.shards.size() < most &&
           (most == 1 || settled || process.former.contains(shard));
  });

  // The others step in for a drained one at once, and for a lost one when it has had time to return.
  Memory& memory = layouts_[shard_count];
  std::set<uint32_t> due;
  for (const Round::Replica& replica : round.replicas | std::views::filter(&Round::Replica::drained))
    absl::c_copy(HeldShards(*replica.assignment, shard_count), std::inserter(due, due.end()));
  std::vector<uint32_t> shards(shard_count);
  absl::c_iota(shards, 0);
  std::ranges::stable_sort(shards, {}, [&](uint32_t shard) { return map.owners(shard).size(); });
  bool awaited = false;
  for (const uint32_t shard : shards) {
    if (!map.IsShort(shard)) {
      memory.short_since.erase(shard);
      continue;
    }
    const Duration waited = round.now - memory.short_since.try_emplace(shard, round.now).first->second;
    if (waited >= kSpareDelay || due.contains(shard)) map.MoveSpareTo(shard);
    if (waited >= kRepairDelay && settled && most > 1) due.insert(shard);
    awaited = awaited || !due.contains(shard);
  }
  map.Fill([&](size_t taker, uint32_t shard) {
    return due.contains(shard) && map.processes()[taker].shards.size() < map.processes()[taker].room;
  });

  map.Trim();
  if (most > 1 && (!settled || awaited)) return;
  if (most > 1 && memory.balanced != map.Fingerprint()) {
    map.Balance();
    memory.balanced = map.Fingerprint();
  }
  map.AddSpares();
}

void Placement::ForgetLost(const pb::Record& record, const LiveNodes& nodes, Instant now, Plans& plans) {
  std::erase_if(plans, [&](const auto& entry) {
    const std::string& name = entry.first;
    if (nodes.contains(name)) return false;
    // One that owned nothing, as after a drain, is not missed.
    const pb::NodePlan& plan = entry.second;
    if (plan.has_assignment() && LayoutOf(plan.assignment(), ShardCount(record)).shards().empty())
      return true;
    return now - lost_since_.try_emplace(name, now).first->second >= kLostMemory;
  });
  std::erase_if(lost_since_, [&](const auto& entry) {
    return nodes.contains(entry.first) || !plans.contains(entry.first);
  });
}

}  // namespace genpin
