#include "roles/gateway/scatter/lane.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/threads.h"
#include "io/net/timer.h"

namespace genpin {
namespace {

constexpr int64_t kLaneBytes = int64_t{4} << 30;
// For a link that is in no list to answer again.
constexpr std::chrono::minutes kUnlistedPatience{1};
// From one upkeep to the next. A lane that stops merging is less busy, and should not begin again at once.
constexpr double kBusyRemembered = 0.99;

}  // namespace

Lane::Lane(boost::asio::io_context& io, LaneOptions options, GatewayMetrics& metrics)
    : options_(std::move(options)),
      metrics_(metrics),
      context_{io, options_.tls, std::make_shared<ByteBudget>(kLaneBytes)} {
  RunEvery(io, ReplicaLink::kUpkeepPeriod, [this] { Upkeep(); });
}

Lane::~Lane() {
  for (const auto& [place, link] : links_) {
    link->Abandon();
    link->Disconnect();
  }
}

void Lane::FollowDirectory() {
  if (context_.cluster_id.empty()) context_.cluster_id = options_.cluster_id();
  auto latest = options_.replicas();
  if (context_.cluster_id.empty() || latest == directory_) return;
  ++context_.changes;
  const bool done = UpdateInPlace(*latest);
  directory_ = std::move(latest);
  if (done) return;
  auto old = std::exchange(links_, {});
  auto unlisted = std::exchange(unlisted_, {});
  std::set<std::string_view> addresses;
  for (const std::shared_ptr<const ReplicaEntry>& entry : *directory_) {
    addresses.insert(entry->frame_address);
    const Place place(entry->frame_address, entry->name);
    if (auto known = old.extract(place)) {
      links_.insert(std::move(known)).position->second->Update(entry);
    } else {
      links_[place] = std::make_shared<ReplicaLink>(context_, entry);
    }
  }
  // Any list may be old, so a link that answers outranks it.
  std::vector<std::shared_ptr<ReplicaLink>> gone;
  for (const auto& [place, link] : old) {
    if (addresses.contains(place.first) || (!link->greeted() && !unlisted.contains(place))) {
      gone.push_back(link);
      continue;
    }
    links_[place] = link;
    unlisted_[place] = unlisted.try_emplace(place, BootClock::now()).first->second;
  }
  for (const std::shared_ptr<ReplicaLink>& link : gone) link->Disconnect();
}

bool Lane::UpdateInPlace(const ReplicaList& latest) {
  const auto same_place = [](const auto& a, const auto& b) {
    return a == b || (a->frame_address == b->frame_address && a->name == b->name);
  };
  if (directory_ == nullptr || !std::ranges::equal(*directory_, latest, same_place)) return false;
  for (size_t i = 0; i < latest.size(); ++i) {
    if (latest[i] != (*directory_)[i])
      links_.at({latest[i]->frame_address, latest[i]->name})->Update(latest[i]);
  }
  return true;
}

void Lane::DropUnlisted(Instant now) {
  std::vector<std::shared_ptr<ReplicaLink>> gone;
  for (auto entry = unlisted_.begin(); entry != unlisted_.end();) {
    auto& [place, answered] = *entry;
    if (links_.at(place)->greeted()) answered = now;
    if (now - answered < kUnlistedPatience) {
      ++entry;
      continue;
    }
    gone.push_back(links_.extract(place).mapped());
    entry = unlisted_.erase(entry);
  }
  for (const std::shared_ptr<ReplicaLink>& link : gone) link->Disconnect();
}

void Lane::Upkeep() {
  FollowDirectory();
  const Instant now = BootClock::now();
  DropUnlisted(now);
  double late = 0;
  double silent = 0;
  std::vector<uint64_t> unreached;
  for (const auto& [place, link] : links_) {
    link->Upkeep();
    if (link->Unreached() && !unlisted_.contains(place)) unreached.push_back(link->entry().incarnation);
    if (link->Arrears(now) > Duration()) ++(link->silent() ? silent : late);
  }
  if (options_.report_unreached) options_.report_unreached(unreached);
  recent_patience_ = patience();
  const double cpu_before = std::exchange(cpu_seconds_, ThreadCpuSeconds());
  busy_ = std::max(kBusyRemembered * busy_,
                   std::chrono::duration<double>(cpu_seconds_ - cpu_before) / ReplicaLink::kUpkeepPeriod);
  metrics_.NoteReplicas(patience(), late, silent);
  stalled_ = std::ranges::any_of(routes_, [](const auto& routes) { return routes.second.Stalled(); });
}

const Routes& Lane::RoutesFor(const Round& round) {
  if (std::exchange(routed_changes_, context_.changes) != context_.changes) routes_.clear();
  auto known = routes_.find(round.key.id);
  if (known != routes_.end()) return known->second;

  std::vector<Routes::Copies> copies(round.shards);
  for (const auto& [place, link] : links_) {
    for (const uint32_t shard : link->ShardsOf(NameOf(round), round.shards)) copies[shard].push_back(link);
  }
  known = routes_.try_emplace(round.key.id, copies).first;
  width_ = known->second.width();
  pooled_cores_ = known->second.pooled_cores();
  unreachable_ = round.key.id * (kMaxFrameShards + 1) + known->second.unreachable_shards();
  return known->second;
}

// Frames must take over neither the gateway's lanes, nor the cores that replicas share. And once passes are
// long, a small part of one is worth the larger batches.
Duration Lane::BatchGap(size_t lanes) const {
  using std::chrono::microseconds;
  constexpr microseconds kForEachFrame(60), kShortest(250), kLongestForPasses(1500), kLongest(6000);
  // A frame takes about 100 microseconds at its two ends, and this keeps that to a twentieth of a core.
  constexpr microseconds kForEachFrameOnACore(2000);
  const double cores = pooled_cores_;
  const Duration for_pool =
      cores > 0 ? std::chrono::duration_cast<Duration>(kForEachFrameOnACore / cores) : Duration();
  const Duration for_frames = width_.load() * std::max<Duration>(kForEachFrame / lanes, for_pool);
  const Duration for_passes = std::min<Duration>(recent_patience_.load() / 8, kLongestForPasses);
  return std::clamp<Duration>(std::max(for_frames, for_passes), kShortest, kLongest);
}

bool Lane::HasTimeFor(size_t queries) const {
  constexpr size_t kMostQueriesMerged = 48;  // about half a millisecond
  return queries <= kMostQueriesMerged && busy_ < 0.5;
}

void Lane::Inquire(const Round& round) {
  for (const auto& [place, link] : links_) link->Inquire(round.key.id, round.planned);
}

bool Lane::Unproven(const Round& round) const {
  return std::ranges::any_of(
      links_, [&](const auto& link) { return link.second->Unproven(round.key.id, round.planned); });
}

uint64_t Lane::FloorPast(uint64_t generation) const {
  uint64_t floor = 0;
  for (const auto& [place, link] : links_) floor = std::max(floor, link->FloorPast(generation));
  return floor;
}

size_t Lane::Unreachable(uint64_t generation) const {
  const uint64_t both = unreachable_;
  return both / (kMaxFrameShards + 1) == generation ? both % (kMaxFrameShards + 1) : 0;
}

}  // namespace genpin
