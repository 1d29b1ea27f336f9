#include "roles/replica/scan_service.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "base/metrics.h"
#include "base/threads.h"

namespace genpin {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

// Busy gateways send on the same beat. One that did so at this replica's last turn is worth a short
// wait, since a scan that it shares is much cheaper than one of its own. The longer scans take, the more so.
constexpr Duration kBusyWithin = milliseconds(200);
constexpr Duration kShortestLinger = microseconds(800);
constexpr Duration kLongestLinger = milliseconds(2);
// More gateways than this are told to spread over a shard's replicas. Their frames would take longer
// to come in than the shared scan saves.
constexpr size_t kMostInOneTurn = 5;
// Reading a frame takes the event loop up to this many turns: its readiness, its header and its body.
constexpr int kPollsForAFrame = 3;

constexpr size_t kMostWaiting = 4096;
constexpr int kMostAudits = 4;
constexpr Duration kDrainQuiet = milliseconds(200);
constexpr Duration kDrainLimit = milliseconds(2000);

}  // namespace

ReplicaMetrics::ReplicaMetrics(prometheus::Registry& registry)
    : latency(registry, "genpin_frame_seconds", "Time from reading a search frame to its reply."),
      scans(Counter(registry, "genpin_scans_total", "Passes over the shard.")),
      queries(Counter(registry, "genpin_scanned_queries_total", "Queries in those passes.")),
      items(Counter(registry, "genpin_scanned_items_total", "Items looked at for those queries.")),
      rows(Counter(registry, "genpin_rescored_rows_total", "Items scored again in float32.")),
      unanswered(Counter(registry, "genpin_unanswered_frames_total",
                         "Frames that were late, found no room, or named data that is not held.")) {}

bool ScanService::Job::Expired(Instant now) const {
  return now - arrived > microseconds(request.header.time_us);
}

const Shard& ScanService::Job::shard() const {
  return *static_cast<const ReplicaGeneration&>(*generation).data;
}

ScanService::ScanService(ScanServiceOptions options, ReplicaMetrics& metrics)
    : options_(std::move(options)),
      metrics_(metrics),
      listener_(loop_.io(), options_.tls, std::bind_front(&ScanService::OnFrame, this)),
      scanner_(CoreCount()),
      linger_(loop_.io()) {
  auditor_.Post(LowerThreadPriority);
  if (options_.straggler_control) stragglers_.emplace(*options_.straggler_control);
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

void ScanService::OnFrame(const std::shared_ptr<Channel>& channel, Frame request) {
  if (cluster_id_.empty()) cluster_id_ = options_.cluster_id();
  const ShardName name = request.header.name;
  Job job{channel, std::move(request), options_.find(name.generation), BootClock::now()};
  if (job.generation == nullptr ||
      name != ShardName(cluster_id_, job.generation->key, job.generation->shard)) {
    job.generation = nullptr;
    return Reply(job, name.generation < options_.floor() ? FrameKind::kRetired : FrameKind::kNotHeld);
  }
  if (job.request.sections.empty()) return Reply(job, FrameKind::kAnswer);
  if (job.request.header.kind == FrameKind::kAudit) return Audit(std::move(job));
  if (job.request.header.kind != FrameKind::kScan || waiting_.size() >= kMostWaiting) {
    return Reply(job, FrameKind::kDropped);
  }
  Enqueue(std::move(job));
}

void ScanService::Enqueue(Job job) {
  const Instant now = job.arrived;
  const bool on_beat = job.request.header.beat != 0;
  if (on_beat) senders_[job.channel.get()] = now;
  if (waiting_.empty())
    absl::erase_if(senders_, [&](const auto& sender) { return now - sender.second > kBusyWithin; });
  waiting_.push_back(std::move(job));
  if (!on_beat || waiting_.size() >= senders_.size()) return ScanSoon();
  if (waiting_.size() > 1) return;
  linger_.expires_after(std::clamp(usual_scan_ / 2, kShortestLinger, kLongestLinger));
  linger_.async_wait([this](const boost::system::error_code& cancelled) {
    if (!cancelled) ScanSoon();
  });
}

void ScanService::ScanSoon() {
  if (!std::exchange(scan_posted_, true)) ScanAfterReads(kPollsForAFrame);
}

// Lets the loop read on until no more frames come, so that a replica that is behind catches up in one scan.
void ScanService::ScanAfterReads(int polls) {
  if (polls == 0) return ScanWaiting();
  loop_.Post([this, polls, had = waiting_.size()] {
    ScanAfterReads(waiting_.size() > had ? kPollsForAFrame : polls - 1);
  });
}

void ScanService::ScanWaiting() {
  scan_posted_ = false;
  linger_.cancel();
  std::vector<Job> jobs = std::exchange(waiting_, {});
  const Instant now = BootClock::now();
  last_scan_ = now;
  std::erase_if(jobs, [&](const Job& job) {
    if (job.Expired(now)) Reply(job, FrameKind::kDropped);
    return job.Expired(now);
  });
  for (std::span<Job> rest = jobs; !rest.empty();) {
    const Resident* generation = rest.front().generation.get();
    const size_t others = std::ranges::partition(rest, [&](const Job& job) {
                            return job.generation.get() == generation;
                          }).size();
    ScanTogether(rest.first(rest.size() - others));
    rest = rest.last(others);
  }
  usual_scan_ += (BootClock::now() - now - usual_scan_) / 8;
}

void ScanService::ScanTogether(std::span<const Job> jobs) {
  std::vector<const Frame*> requests;
  requests.reserve(jobs.size());
  for (const Job& job : jobs) requests.push_back(&job.request);
  FrameScanner::Result result = scanner_.Scan(jobs.front().shard(), requests);

  const Instant now = BootClock::now();
  LatencyTally latencies;
  for (size_t i = 0; i < jobs.size(); ++i) {
    Reply(jobs[i], FrameKind::kAnswer, std::move(result.replies[i]));
    latencies.Add(now - jobs[i].arrived);
  }
  metrics_.latency.Add(latencies);
  metrics_.scans.Increment();
  metrics_.queries.Increment(static_cast<double>(result.queries));
  metrics_.items.Increment(static_cast<double>(result.stats.visits * kTileItems));
  metrics_.rows.Increment(static_cast<double>(result.stats.exact));
}

void ScanService::Audit(Job job) {
  if (audits_ >= kMostAudits || auditor_.GrowTo(1) == 0) return Reply(job, FrameKind::kDropped);
  ++audits_;
  auditor_.Post([this, job = std::move(job)]() mutable {
    std::optional<Frame> reply;
    if (!job.Expired(BootClock::now()))
      reply = FrameScanner(1).Scan(job.shard(), std::array{&std::as_const(job.request)}).replies.front();
    loop_.Post([this, job = std::move(job), reply = std::move(reply)] {
      --audits_;
      Reply(job, reply ? FrameKind::kAnswer : FrameKind::kDropped, reply.value_or(Frame{}));
    });
  });
}

uint8_t ScanService::SeatOf(const Channel* sender) const {
  if (senders_.size() <= kMostInOneTurn) return 0;
  const auto before =
      std::ranges::count_if(senders_, [&](const auto& other) { return std::less()(other.first, sender); });
  return static_cast<uint8_t>(1 + before % 255);
}

void ScanService::Reply(const Job& job, FrameKind kind, Frame reply) {
  reply.header.kind = kind;
  reply.header.id = job.request.header.id;
  reply.header.beat = SeatOf(job.channel.get());
  reply.header.floor = options_.floor();
  reply.header.draining = draining_ ? 1 : 0;
  // From the data that was scanned, and never copied from the request.
  reply.header.name = job.generation ? ShardName(cluster_id_, job.generation->key, job.generation->shard)
                                     : ShardName(cluster_id_, {}, 0);
  if (kind != FrameKind::kAnswer && !job.request.sections.empty()) metrics_.unanswered.Increment();
  const Duration delay = stragglers_ ? stragglers_->NextDelay(job.arrived) : Duration::zero();
  if (delay == Duration::zero()) return job.channel->Send(std::move(reply));
  RunAfter(loop_.io(), delay, [channel = job.channel, reply = std::move(reply)] { channel->Send(reply); });
}

}  // namespace genpin
