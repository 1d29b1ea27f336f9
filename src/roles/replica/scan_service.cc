#include "roles/replica/scan_service.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "base/threads.h"
#include "io/net/timer.h"

namespace genpin {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

constexpr Duration kMeasurePeriod = milliseconds(100);
constexpr Duration kDrainQuiet = milliseconds(200);
constexpr Duration kDrainLimit = milliseconds(2000);

uint16_t Saturated(double value) { return static_cast<uint16_t>(std::clamp<double>(value, 0, UINT16_MAX)); }

}  // namespace

ScanService::ScanService(ScanServiceOptions options, ReplicaMetrics& metrics)
    : options_(std::move(options)),
      metrics_(metrics),
      listener_(loop_.io(), options_.tls, std::bind_front(&ScanService::OnFrame, this)),
      queue_(options_.cores, options_.scan_memory, metrics) {
  loop_.Post(AskForShortTurns);
  RunEvery(loop_.io(), kMeasurePeriod, [this] { queue_.Measure(kMeasurePeriod); });
}

ScanService::~ScanService() { loop_.Stop(); }

absl::Status ScanService::Listen(const std::string& address) { return listener_.Listen(address); }

void ScanService::Drain() {
  draining_ = true;
  const Instant limit = BootClock::now() + kDrainLimit;
  while (BootClock::now() < std::min(limit, last_scan_.load() + kDrainQuiet)) {
    std::this_thread::sleep_for(kDrainQuiet / 10);
  }
}

void ScanService::OnFrame(const std::shared_ptr<Channel>& channel, const Frame& request) {
  const Instant now = BootClock::now();
  if (cluster_id_.empty()) cluster_id_ = options_.cluster_id();
  const bool is_scan = request.header.kind == FrameKind::kScan && !request.parts.empty();
  const Takedowns takedowns = options_.takedowns();
  Frame reply{.header = {.kind = FrameKind::kHolds, .id = request.header.id, .name = {cluster_id_, {}}}};
  QueuedScan scan{.priority = request.header.priority, .expires = now + microseconds(request.header.time_us)};
  for (const Part& part : request.parts) {
    auto shard = std::static_pointer_cast<const ServedShard>(
        options_.find(request.header.name.generation, part.shard));
    if (shard == nullptr || DataName(cluster_id_, shard->key) != request.header.name) continue;
    // The reply's names come from the data, and are never copied from the request.
    reply.header.name = {cluster_id_, shard->key};
    reply.parts.push_back({shard->data().number(), part.from, part.to});
    if (shard->ClaimHiding(takedowns.version)) hider_.Post([shard, takedowns] { shard->Hide(takedowns); });
    const Shard& data = shard->data();
    const auto run_at = [&](uint16_t bound) { return data.FirstRunOf(part.RunAt(bound, data.stretches())); };
    scan.runs.push_back(
        {shard, run_at(part.from), run_at(part.to), shard->MaskFor(request.header.takedowns_or_floor)});
  }
  if (is_scan && reply.parts == request.parts) {
    last_scan_ = now;
    reply.header.kind = FrameKind::kDropped;
    scan.job = ScanJob::Parse(request.payload, scan.runs.front().shard->data().dim());
  }
  if (scan.job == nullptr) {
    if (is_scan) metrics_.unanswered.Increment();
    return Send(*channel, std::move(reply));
  }
  scan.done = [this, channel, reply = std::move(reply), now](QueuedScan& done) mutable {
    Answer(channel, std::move(reply), now, done);
  };
  queue_.Add(std::move(scan));
}

// On a scanning thread.
void ScanService::Answer(std::shared_ptr<Channel> channel, Frame reply, Instant arrived, QueuedScan& scan) {
  if (scan.dropped) {
    metrics_.unanswered.Increment();
  } else {
    const auto hits = std::make_shared<const std::string>(scan.job->Reply());
    reply.header.kind = FrameKind::kAnswer;
    reply.payload = *hits;
    reply.storage = hits;
  }
  reply.header.paced_us = scan.paced / microseconds(1);
  reply.header.cpu_us = scan.cpu / microseconds(1);
  const double load_share = scan.load_share;
  const bool timed = scan.priority != Priority::kAudit;
  loop_.Post(
      [this, channel = std::move(channel), reply = std::move(reply), arrived, load_share, timed]() mutable {
        const Duration took = BootClock::now() - arrived;
        reply.header.time_us = took / microseconds(1);
        reply.header.queued_us = Saturated(load_share * (1. * reply.header.time_us - reply.header.paced_us));
        Send(*channel, std::move(reply));
        LatencyTally latency;
        latency.Add(took);
        if (timed) metrics_.latency.Add(latency);
      });
}

void ScanService::Send(Channel& channel, Frame reply) {
  const ScanQueue::Figures figures = queue_.figures();
  reply.header.takedowns_or_floor = options_.floor();
  reply.header.draining = draining_ ? 1 : 0;
  reply.header.period_us = figures.period / microseconds(1);
  reply.header.speed = Saturated(figures.speed / 1000);
  reply.header.busy_percent = static_cast<uint8_t>(100 * figures.busy);
  channel.Send(std::move(reply));
}

}  // namespace genpin
