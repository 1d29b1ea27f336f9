#include "roles/gateway/lane.h"

#include <algorithm>
#include <utility>

#include "io/net/timer.h"

namespace genpin {
namespace {

constexpr int64_t kLaneBytes = int64_t{4} << 30;
// A hedge shares its scan with no other frame, so it costs up to five times as much.
constexpr double kHedgeShare = 0.05;
// Saved up, besides one for each replica.
constexpr double kHedgeBurst = 16;

}  // namespace

Lane::Lane(boost::asio::io_context& io, LaneOptions options, GatewayMetrics& metrics)
    : options_(std::move(options)),
      metrics_(metrics),
      context_{io, options_.tls, std::make_shared<ByteBudget>(kLaneBytes)},
      hedges_(kHedgeBurst) {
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
  std::vector<Duration> latencies;
  for (const auto& [name, link] : links_) {
    if (link->InUse(now)) latencies.push_back(link->latency());
  }
  std::ranges::sort(latencies);
  const Duration usual = latencies.empty() ? Duration() : latencies[(latencies.size() - 1) / 2];
  double late = 0;
  double silent = 0;
  for (const auto& [name, link] : links_) {
    link->Upkeep(usual);
    late += link->standing() == Standing::kLate ? 1 : 0;
    silent += link->standing() == Standing::kSilent ? 1 : 0;
  }
  metrics_.NoteReplicas(usual, late, silent);
  routes_.clear();  // The replicas have reported new speeds.
}

const Lane::Routes& Lane::RoutesFor(const Round& round) {
  const auto known = routes_.find(round.key.id);
  if (known != routes_.end() && known->second.changes == context_.changes) return known->second;

  const DataName name = NameOf(round);
  std::vector<std::shared_ptr<ReplicaLink>> holders;
  std::vector<Division::Replica> replicas;
  for (const auto& [unused, link] : links_) {
    Division::Replica replica = link->Describe(name, round.shards);
    if (replica.shards.empty()) continue;
    holders.push_back(link);
    replicas.push_back(std::move(replica));
  }
  Division division(std::move(replicas), round.shards, round.items);
  uint64_t unreachable = 0;
  uint32_t silent = 0;
  for (uint32_t shard = 0; shard < round.shards; ++shard) {
    const auto is_silent = [&](size_t copy) { return holders[copy]->standing() == Standing::kSilent; };
    unreachable += division.copies(shard).empty() ? 1 : 0;
    silent += std::ranges::all_of(division.copies(shard), is_silent) ? 1 : 0;
  }
  stalled_ = silent > unreachable && 2 * silent <= round.shards;
  if (unreachable > 0) {
    for (const std::shared_ptr<ReplicaLink>& link : holders) link->Inquire(name, round.shards);
  }
  unreachable_ = round.key.id * (kMaxParts + 1) + unreachable;
  return routes_
      .insert_or_assign(round.key.id, Routes{std::move(holders), std::move(division), context_.changes})
      .first->second;
}

bool Lane::Unproven(uint64_t generation) const {
  return std::ranges::any_of(links_, [&](const auto& link) { return link.second->Unproven(generation); });
}

uint64_t Lane::FloorPast(uint64_t generation) const {
  uint64_t floor = 0;
  for (const auto& [name, link] : links_) floor = std::max(floor, link->FloorPast(generation));
  return floor;
}

size_t Lane::Unreachable(uint64_t generation) const {
  const uint64_t both = unreachable_;
  return both / (kMaxParts + 1) == generation ? both % (kMaxParts + 1) : 0;
}

void Lane::EarnHedges(size_t frames) {
  hedges_ = std::min(kHedgeBurst + static_cast<double>(links_.size()),
                     hedges_ + (kHedgeShare * static_cast<double>(frames)));
}

bool Lane::TakeHedge() {
  if (hedges_ < 1) return false;
  --hedges_;
  return true;
}

}  // namespace genpin
