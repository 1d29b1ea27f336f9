#include "roles/gateway/lane.h"

#include <algorithm>
#include <utility>

#include "io/net/timer.h"

namespace genpin {
namespace {

constexpr int64_t kLaneBytes = int64_t{4} << 30;

}  // namespace

Lane::Lane(boost::asio::io_context& io, LaneOptions options, GatewayMetrics& metrics)
    : options_(std::move(options)),
      metrics_(metrics),
      context_{io, options_.tls, std::make_shared<ByteBudget>(kLaneBytes)} {
  RunEvery(io, ReplicaLink::kUpkeepPeriod, [this] { Upkeep(); });
}

Lane::~Lane() {
  for (const auto& [name, link] : links_) {
    link->Abandon();
    link->Disconnect();
  }
}

void Lane::FollowDirectory() {
  if (context_.cluster_id.empty()) context_.cluster_id = options_.cluster_id();
  auto latest = options_.replicas();
  if (context_.cluster_id.empty() || latest == directory_) return;
  directory_ = std::move(latest);
  auto old = std::exchange(links_, {});
  for (const ReplicaEntry& entry : *directory_) {
    const auto known = old.find(entry.name);
    if (known == old.end() || known->second->entry().frame_address != entry.frame_address) {
      links_[entry.name] = std::make_shared<ReplicaLink>(context_, entry);
    } else {
      links_.insert(old.extract(known)).position->second->Update(entry);
    }
  }
  ++context_.changes;
  for (const auto& [name, gone] : old) gone->Disconnect();
}

void Lane::Upkeep() {
  FollowDirectory();
  const Instant now = BootClock::now();
  double late = 0;
  double silent = 0;
  for (const auto& [name, link] : links_) {
    link->Upkeep();
    if (link->Arrears(now) > Duration()) ++(link->silent() ? silent : late);
  }
  metrics_.NoteReplicas(patience(), late, silent);
  stalled_ = std::ranges::any_of(routes_, [](const auto& routes) { return routes.second.Stalled(); });
}

const Routes& Lane::RoutesFor(const Round& round) {
  if (std::exchange(routed_changes_, context_.changes) != context_.changes) routes_.clear();
  auto known = routes_.find(round.key.id);
  if (known != routes_.end()) return known->second;

  std::vector<Routes::Copies> copies(round.shards);
  for (const auto& [name, link] : links_) {
    for (const uint32_t shard : link->ShardsOf(NameOf(round), round.shards)) copies[shard].push_back(link);
  }
  known = routes_.try_emplace(round.key.id, copies).first;
  width_ = known->second.width();
  unreachable_ = round.key.id * (kMaxFrameShards + 1) + known->second.unreachable_shards();
  return known->second;
}

void Lane::Inquire(const Round& round) {
  for (const auto& [name, link] : links_) link->Inquire(round.key.id, round.planned);
}

bool Lane::Unproven(const Round& round) const {
  return std::ranges::any_of(
      links_, [&](const auto& link) { return link.second->Unproven(round.key.id, round.planned); });
}

uint64_t Lane::FloorPast(uint64_t generation) const {
  uint64_t floor = 0;
  for (const auto& [name, link] : links_) floor = std::max(floor, link->FloorPast(generation));
  return floor;
}

size_t Lane::Unreachable(uint64_t generation) const {
  const uint64_t both = unreachable_;
  return both / (kMaxFrameShards + 1) == generation ? both % (kMaxFrameShards + 1) : 0;
}

}  // namespace genpin
