#include "roles/replica/scan_service.h"

#include <algorithm>
#include <map>
#include <set>
#include <thread>
#include <utility>

#include "absl/log/log.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "base/threads.h"
#include "io/net/timer.h"
#include "io/sections/position.h"
#include "roles/replica/added/added_shards.h"
#include "roles/replica/added_counts.h"
#include "roles/replica/look_ups.h"

namespace genpin {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

constexpr Duration kUpkeepPeriod = milliseconds(100);
constexpr Duration kDrainQuiet = milliseconds(200);
constexpr Duration kDrainLimit = milliseconds(2000);
constexpr size_t kRestorationsKept = 32;

bool Names(const ScanTerms& terms, const Restoration& list) {
  return terms.takedown_version == list.version && terms.takedown_check == list.check;
}

Sections WithChangedIds(const Sections& sections, const QueuedScan& scan, uint64_t from) {
  std::set<const AddedShards*> asked = {nullptr};
  std::string ids;
  for (const QueuedScan::Target& target : scan.targets) {
    const AddedShards* const added = target.shard->added.get();
    if (asked.insert(added).second && !added->recent().AppendSince(from - 1, ids)) return sections;
  }
  SectionsBuilder more;
  more.Join(sections, 0);
  more.Set(SectionId::kChangedIds, ids);
  return std::move(more).Build();
}

uint64_t PositionOf(const QueuedScan& scan) {
  uint64_t position = scan.targets.empty() ? 0 : UINT64_MAX;
  for (const QueuedScan::Target& target : scan.targets)
    position = std::min(position, target.shard->added ? target.shard->added->view()->position : 0);
  return position;
}

uint64_t ChangesRead(const QueuedScan& scan) {
  uint64_t position = UINT64_MAX;
  for (const QueuedScan::Target& target : scan.targets)
    position = std::min(position, target.shard->added ? target.shard->added->changes_read() : 0);
  return position;
}

Sections OwnCorePool() {
  const std::vector<uint32_t> cpus = AllowedCpus();
  const CpuLimit quota = CpuQuota();
  const auto all = static_cast<double>(cpus.size());
  const CorePool pool{std::hash<std::string>()(absl::StrCat(quota.cgroup, ":", absl::StrJoin(cpus, ","))),
                      quota.cores > 0 ? std::min(quota.cores, all) : all};
  SectionsBuilder sections;
  sections.Set(SectionId::kCorePool, {reinterpret_cast<const char*>(&pool), sizeof pool});
  return std::move(sections).Build();
}

Sections WithNoShards(const Sections& sections) {
  SectionsBuilder more;
  more.Join(sections, 0);
  more.Set(SectionId::kNoShards, "");
  return std::move(more).Build();
}

}  // namespace

ScanService::ScanService(ScanServiceOptions options, ReplicaMetrics& metrics)
    : options_(std::move(options)),
      core_pool_(OwnCorePool()),
      metrics_(metrics),
      listener_(loop_.io(), options_.tls, std::bind_front(&ScanService::OnFrame, this)),
      queue_(*options_.back_end, options_.cores, options_.scan_memory, metrics) {
  loop_.Post(AskForShortTurns);
  RunEvery(loop_.io(), kUpkeepPeriod, [this] { queue_.Upkeep(kUpkeepPeriod); });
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
  const bool unreadable = request.header.kind == FrameKind::kUnreadable;
  LOG_IF_EVERY_N_SEC(WARNING, unreadable, 10)
      << "a gateway asks for a feature that this release lacks; upgrade the replicas before the gateways";
  const bool is_scan = request.header.kind == FrameKind::kScan && !request.shards.empty();
  const Takedowns takedowns = options_.takedowns();
  Frame reply{.header = {.version = request.header.version,
                         .kind = unreadable ? FrameKind::kDropped : FrameKind::kHolds,
                         .id = request.header.id,
                         .name = {cluster_id_, {}}}};
  // A gateway of 0.5.0 would ignore these two, so it is told that we hold nothing.
  if (request.header.version < kFrameVersion && (takedowns.lease.until != 0 || takedowns.item_position != 0))
    return Send(*channel, std::move(reply));
  if (request.header.kind == FrameKind::kInquiry) {
    NoteRestoration(request);
    reply.sections = options_.has_shards() ? core_pool_ : WithNoShards(core_pool_);
  }
  QueuedScan scan{.priority = request.header.priority,
                  .arrived = now,
                  .expires = now + microseconds(std::min<uint64_t>(request.terms.time_left_us, UINT32_MAX))};
  for (const uint32_t number : request.shards) {
    auto shard =
        std::static_pointer_cast<const ServedShard>(options_.find(request.header.name.generation, number));
    if (shard == nullptr || DataName(cluster_id_, shard->key) != request.header.name) continue;
    // The reply's names come from the data, and are never copied from the request.
    reply.header.name = {cluster_id_, shard->key};
    reply.shards.push_back(shard->data().number());
    // By the list of that moment, so that every shard has its turn however fast the list changes.
    if (shard->ClaimHiding(takedowns)) hider_.Post([this, shard] { shard->Hide(options_.takedowns()); });
    scan.targets.push_back({shard, MaskFor(*shard, request.terms)});
  }
  if (is_scan && reply.shards == request.shards) {
    last_scan_ = now;
    reply.header.kind = FrameKind::kDropped;
    const uint64_t changes_read = ChangesRead(scan);
    const uint64_t position = AddAddedItems(request, takedowns, scan);
    reply.sections = WithPosition({}, SectionId::kPosition, position);
    const LoadedShard& shard = scan.targets.front().shard->data();
    if (const uint64_t least = PositionIn(request.sections, SectionId::kLeastPosition);
        changes_read < least) {
      reply.sections = WithPosition(reply.sections, SectionId::kLeastPosition, least);
    } else {
      scan.job = ScanJob::Parse(request.payload, shard.dim(), request.sections, shard.attributes().schema());
    }
  } else {
    reply.sections = WithPosition(reply.sections, SectionId::kPosition, PositionOf(scan));
  }
  if (scan.job == nullptr) {
    if (is_scan) metrics_.unanswered.Increment();
    return Send(*channel, std::move(reply));
  }
  scan.job->SetTakedowns(takedowns.ids, takedowns.version == request.terms.takedown_version);
  reply.sections = WithFoundItems(std::move(reply.sections), request.sections, scan.targets);
  reply.sections =
      WithAddedCounts(std::move(reply.sections), request.sections, scan.targets.front().shard->added.get());
  scan.done = [this, channel, reply = std::move(reply),
               form = request.takes_packed_hits ? HitsForm::kPacked : HitsForm::kUnpacked,
               from = PositionIn(request.sections, SectionId::kChangedFrom)](QueuedScan& done) mutable {
    if (from > 0) reply.sections = WithChangedIds(reply.sections, done, from);
    Answer(*channel, std::move(reply), done, form);
  };
  // A gateway of 0.7.0 sends look-ups in one frame with searches.
  if (request.sections.Entries(SectionId::kLookUp).size() == scan.job->size()) return scan.done(scan);
  queue_.Add(std::move(scan));
}

uint64_t ScanService::AddAddedItems(const Frame& request, const Takedowns& takedowns, QueuedScan& scan) {
  std::map<const AddedShards*, std::vector<uint32_t>> asked;
  for (const QueuedScan::Target& target : scan.targets)
    asked[target.shard->added.get()].push_back(target.shard->data().number());
  if (asked.contains(nullptr)) return 0;
  uint64_t position = UINT64_MAX;
  for (auto& [added, shards] : asked) {
    std::ranges::sort(shards);
    const std::shared_ptr<const AddedShards::View> view = added->view();
    position = std::min(position, view->position);
    for (const std::shared_ptr<const AddedPart>& part : view->parts) {
      const std::shared_ptr<const ServedShard>& shard = part->served();
      if (shard->ClaimHiding(takedowns)) hider_.Post([this, shard] { shard->Hide(options_.takedowns()); });
      scan.targets.push_back({shard, part->Only(shards, MaskFor(*shard, request.terms))});
    }
  }
  return position;
}

void ScanService::NoteRestoration(const Frame& inquiry) {
  const ScanTerms& terms = inquiry.terms;
  std::string_view payload = inquiry.sections.Find(SectionId::kRestored).value_or("");
  if (payload.empty() || payload.size() % sizeof(int64_t) != 0 ||
      payload.size() > Restored::kMost * sizeof(int64_t) || inquiry.header.name != DataName(cluster_id_, {}))
    return;
  const auto known = [&](const Restoration& list) {
    return Names(terms, list) && list.subsets >= terms.takedown_subsets;
  };
  if (std::ranges::any_of(restorations_, known)) return;
  std::vector<int64_t> ids(payload.size() / sizeof(int64_t));
  Consume(payload, ids.data(), ids.size());
  restorations_.emplace_front(terms.takedown_version, terms.takedown_check, terms.takedown_subsets,
                              IdSet(ids));
  if (restorations_.size() > kRestorationsKept) restorations_.pop_back();
}

ServedShard::Mask ScanService::MaskFor(const ServedShard& shard, const ScanTerms& scan) const {
  if (auto mask = shard.MaskFor(scan.takedown_version, scan.takedown_subsets, scan.takedown_check))
    return mask;
  const auto list = std::ranges::find_if(restorations_, std::bind_front(Names, std::cref(scan)));
  return list == restorations_.end() ? nullptr : shard.MaskFor(*list);
}

// On a scanning thread.
void ScanService::Answer(Channel& channel, Frame reply, QueuedScan& scan, HitsForm form) {
  if (scan.dropped) {
    metrics_.unanswered.Increment();
  } else {
    const auto hits = std::make_shared<const std::string>(scan.job->Reply(form));
    reply.header.kind = FrameKind::kAnswer;
    reply.payload = *hits;
    reply.storage = hits;
    reply.sections = scan.job->WithReplySections(std::move(reply.sections));
    // Only the hits' vectors can outgrow a frame.
    if (reply.sections.Find(SectionId::kHitRows).value_or("").size() > kMaxBodyBytes / 2) {
      reply = {.header = reply.header, .shards = std::move(reply.shards)};
      reply.header.kind = FrameKind::kDropped;
    }
  }
  reply.report.cpu_us = scan.cpu / microseconds(1);
  reply.report.queued_us = scan.queued / microseconds(1);
  const Duration took = BootClock::now() - scan.arrived;
  reply.report.held_us = took / microseconds(1);
  LatencyTally latency;
  latency.Add(took);
  if (scan.priority != Priority::kAudit) metrics_.latency.Add(latency);
  Send(channel, std::move(reply));
}

void ScanService::Send(Channel& channel, Frame reply) {
  reply.report.floor = options_.floor(reply.header.name.generation);
  reply.report.draining = draining_ ? 1 : 0;
  channel.Send(std::move(reply));
}

}  // namespace genpin
