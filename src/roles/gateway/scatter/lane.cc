#include "roles/gateway/scatter/lane.h"

#include <algorithm>
#include <utility>

#include "base/threads.h"
#include "io/net/timer.h"
#include "roles/gateway/scatter/batch_gap.h"

namespace genpin {
namespace {

constexpr int64_t kLaneBytes = int64_t{4} << 30;
// From one upkeep to the next. A lane that stops merging is less busy, and should not begin again at once.
constexpr double kBusyRemembered = 0.99;
// Without any replica. A shorter lapse is no reason for a balancer to move all traffic.
constexpr int kUpkeepsUntilOutOfTouch = 30;

}  // namespace

Lane::Lane(boost::asio::io_context& io, LaneOptions options, GatewayMetrics& metrics)
    : options_(std::move(options)),
      cores_(CoreCount()),
      metrics_(metrics),
      context_{io, options_.tls, std::make_shared<ByteBudget>(kLaneBytes), *options_.sightings},
      standpoint_(options_.standpoint()) {
  RunEvery(io, ReplicaLink::kUpkeepPeriod, [this] { Upkeep(); });
}

Lane::~Lane() {
  for (ReplicaLink& link : links_.all()) {
    link.Abandon();
    link.Disconnect();
  }
}

void Lane::FollowDirectory() {
  if (context_.cluster_id.empty()) context_.cluster_id = options_.cluster_id();
  if (!context_.cluster_id.empty()) links_.Follow(options_.replicas(), standpoint_);
}

void Lane::Upkeep() {
  standpoint_ = options_.standpoint();
  FollowDirectory();
  const Instant now = BootClock::now();
  upkeeps_in_touch_ = links_.KeepInTouch() ? kUpkeepsUntilOutOfTouch : std::max(0, upkeeps_in_touch_ - 1);
  links_.Upkeep(now);
  double late = 0;
  double silent = 0;
  for (const ReplicaLink& link : links_.all()) {
    if (link.Arrears(now) > Duration()) ++(link.silent() ? silent : late);
  }
  if (options_.report_unreached) options_.report_unreached(links_.Unreached());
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

  known = routes_.try_emplace(round.key.id, links_.CopiesOf(NameOf(round), round.shards)).first;
  width_ = known->second.width();
  pooled_cores_ = known->second.pooled_cores();
  unreachable_ = round.key.id * (kMaxFrameShards + 1) + known->second.unreachable_shards();
  return known->second;
}

Duration Lane::BatchGap(size_t lanes) const {
  return GapBetweenBatches({.frames = width_,
                            .lanes = lanes,
                            .cores = cores_,
                            .pooled_cores = pooled_cores_,
                            .patience = recent_patience_});
}

bool Lane::HasTimeFor(size_t queries) const {
  constexpr size_t kMostQueriesMerged = 48;  // about half a millisecond
  return queries <= kMostQueriesMerged && busy_ < 0.5;
}

void Lane::Inquire(const Round& round) {
  for (ReplicaLink& link : links_.all()) {
    link.FollowOtherLanes();
    link.Inquire(round.key.id, round.planned);
  }
}

bool Lane::Unproven(const Round& round) const {
  return std::ranges::any_of(
      links_.all(), [&](const ReplicaLink& link) { return link.Unproven(round.key.id, round.planned); });
}

uint64_t Lane::FloorPast(uint64_t generation) const {
  uint64_t floor = 0;
  for (const ReplicaLink& link : links_.all()) floor = std::max(floor, link.FloorPast(generation));
  return floor;
}

size_t Lane::Unreachable(uint64_t generation) const {
  const uint64_t both = unreachable_;
  return both / (kMaxFrameShards + 1) == generation ? both % (kMaxFrameShards + 1) : 0;
}

}  // namespace genpin
