#include "roles/gateway/link.h"

#include <algorithm>
#include <utility>

#include "absl/algorithm/container.h"
#include "absl/log/log.h"

namespace genpin {
namespace {

// No request lives longer than this many upkeeps, so nobody gains from a longer wait.
constexpr int kSilenceLimit = 10;
constexpr int kLongestRetry = 10;
// One late reply is chance.
constexpr int kLateRepliesWhenSlow = 2;
constexpr Duration kProbePeriod = std::chrono::milliseconds(250);
constexpr size_t kMostOutstanding = 1024;
constexpr size_t kMostVerdicts = 4;

}  // namespace

ReplicaLink::ReplicaLink(ShardLane& lane, ReplicaEntry entry, std::function<void()> on_good_news)
    : lane_(lane), entry_(std::move(entry)), on_good_news_(std::move(on_good_news)) {
  Connect();
}

ReplicaLink::~ReplicaLink() {
  if (channel_) channel_->Close();
}

void ReplicaLink::Update(const ReplicaEntry& entry) {
  const bool changed =
      entry.ready != entry_.ready || entry.live != entry_.live || entry.incarnation != entry_.incarnation;
  entry_ = entry;
  if (!changed) return;
  verdicts_.clear();
  if (!channel_) Connect();
}

void ReplicaLink::Connect() {
  channel_ = Channel::Connect(lane_.io, entry_.frame_address,
                              {.tls = lane_.tls,
                               .budget = lane_.budget,
                               .on_frame = [this](const Frame& reply) { OnFrame(reply); },
                               .on_close = [this](const absl::Status& status) { OnClose(status); }});
  Send({.header = {.name = ShardName(lane_.cluster_id, {}, entry_.shard)}}, nullptr);
}

void ReplicaLink::OnClose(const absl::Status& status) {
  if ((greeted_ || failures_ == 0) && !draining_) {
    LOG(WARNING) << "no connection to replica " << entry_.name << " at " << entry_.frame_address << " ("
                 << status.message() << "); using the other replicas of shard " << entry_.shard;
  }
  Disconnect();
}

void ReplicaLink::Disconnect() {
  if (channel_) std::exchange(channel_, nullptr)->Close();
  greeted_ = draining_ = false;
  silent_upkeeps_ = late_replies_ = 0;
  latency_ = {};
  seat_ = 0;
  retired_below_ = 0;
  verdicts_.clear();
  upkeeps_until_retry_ = failures_ = std::min(failures_ + 1, kLongestRetry);
  scans_.merge(audits_);
  for (const auto& [id, sent] : std::exchange(scans_, {})) {
    if (sent.on_reply) sent.on_reply(nullptr);
  }
}

void ReplicaLink::Upkeep() {
  if (!channel_) {
    if (--upkeeps_until_retry_ <= 0) Connect();
  } else if (!scans_.empty() && ++silent_upkeeps_ > kSilenceLimit) {
    OnClose(absl::DeadlineExceededError("it has been silent for a second"));
  }
}

ReplicaLink::Standing ReplicaLink::StandingFor(const ShardName& name, Instant now) {
  if (!greeted_) return failures_ == 0 ? Standing::kUnproven : Standing::kUnusable;
  if (scans_.size() + audits_.size() >= kMostOutstanding) return Standing::kUnusable;
  if (const Standing holds = Holds(name, now); holds != Standing::kGood) return holds;
  if (!scans_.empty() && now - std::max(last_heard_, scans_.begin()->second.at) >= lane_.hedges.delay()) {
    return Standing::kSilent;
  }
  const bool slow = late_replies_ >= kLateRepliesWhenSlow || draining_ || entry_.draining;
  return slow ? Standing::kSlow : Standing::kGood;
}

// The directory lags, and stands still while etcd is out of reach. So the replica has the last word.
ReplicaLink::Standing ReplicaLink::Holds(const ShardName& name, Instant now) {
  if (!verdicts_.contains(name.generation) && absl::c_linear_search(entry_.ready, name.generation)) {
    return Standing::kGood;
  }
  Verdict& verdict = verdicts_[name.generation];
  if (verdict.state == Verdict::kHeld) return Standing::kGood;
  if (now - verdict.asked >= kProbePeriod) {
    verdict.asked = now;
    Send({.header = {.name = name}}, nullptr);
  }
  return verdict.state == Verdict::kAwaited ? Standing::kUnproven : Standing::kUnusable;
}

bool ReplicaLink::WantsProbe(Instant now) const {
  return late_replies_ >= kLateRepliesWhenSlow && scans_.empty() && now - last_sent_ >= kProbePeriod;
}

void ReplicaLink::Send(Frame frame, OnReply on_reply) {
  last_sent_ = BootClock::now();
  frame.header.id = ++last_id_;
  (frame.header.kind == FrameKind::kAudit ? audits_ : scans_)
      .emplace(last_id_, Sent{last_sent_, frame.header.name, frame.sections.size(), std::move(on_reply)});
  channel_->Send(std::move(frame));
}

void ReplicaLink::OnFrame(const Frame& reply) {
  auto& waiting = audits_.contains(reply.header.id) ? audits_ : scans_;
  const auto found = waiting.find(reply.header.id);
  if (found == waiting.end()) return OnClose(absl::DataLossError("it sent a frame that was not asked for"));
  if (reply.header.name.cluster != found->second.name.cluster) {
    return OnClose(absl::FailedPreconditionError("it has not joined this cluster"));
  }
  const bool answered = reply.header.kind == FrameKind::kAnswer;
  if (answered &&
      (reply.header.name != found->second.name || reply.sections.size() != found->second.sections)) {
    return OnClose(absl::DataLossError("it answered for other data than was asked for"));
  }
  const Sent sent = std::move(waiting.extract(found).mapped());
  last_heard_ = BootClock::now();
  if (answered && sent.sections > 0 && &waiting == &scans_) {
    const Duration took = last_heard_ - sent.at;
    const Duration very_late = 2 * lane_.hedges.delay();
    late_replies_ = took > very_late ? late_replies_ + 1 : 0;
    const Duration counted = std::min(took, very_late);  // so that one straggler says little
    latency_ = latency_ == Duration::zero() ? counted : latency_ + (counted - latency_) / 8;
    lane_.hedges.ObserveReply(took);
  }
  Learn(sent, reply.header, answered);
  if (sent.on_reply) sent.on_reply(answered ? &reply : nullptr);
}

void ReplicaLink::Learn(const Sent& sent, const FrameHeader& reply, bool answered) {
  greeted_ = true;
  silent_upkeeps_ = failures_ = 0;
  draining_ = reply.draining != 0;
  seat_ = reply.beat;
  if (reply.kind == FrameKind::kRetired && sent.name.generation != 0) retired_below_ = reply.floor;
  const bool inquiry = sent.sections == 0;
  if (reply.kind == FrameKind::kDropped || (answered && !inquiry)) return;
  verdicts_[sent.name.generation].state = answered ? Verdict::kHeld : Verdict::kNotHeld;
  if (verdicts_.size() > kMostVerdicts) verdicts_.erase(verdicts_.begin());
  if (inquiry) on_good_news_();
}

}  // namespace genpin
