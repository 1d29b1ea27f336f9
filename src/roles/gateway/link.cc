#include "roles/gateway/link.h"

#include <algorithm>
#include <utility>

#include "absl/log/log.h"

namespace genpin {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

// No request lives longer than this many upkeeps, so nobody gains from a longer wait.
constexpr int kQuietLimit = 10;
constexpr int kLongestRetry = 10;
constexpr Duration kInquiryPeriod = milliseconds(250);
constexpr size_t kMostGenerations = 4;
constexpr Duration kLeastLatency = milliseconds(1);
constexpr Duration kFirstLatency = milliseconds(3);

}  // namespace

ReplicaLink::ReplicaLink(LinkContext& context, ReplicaEntry entry)
    : context_(context), entry_(std::move(entry)) {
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
  holdings_.clear();
  if (!channel_) Connect();
}

void ReplicaLink::Connect() {
  latency_ = kFirstLatency;
  channel_ = Channel::Connect(context_.io, entry_.frame_address,
                              {.tls = context_.tls,
                               .budget = context_.budget,
                               .on_frame = [this](const Frame& reply) { OnFrame(reply); },
                               .on_close = [this](const absl::Status& status) { OnClose(status); }});
  Ping();
}

void ReplicaLink::Ping() { Send({.header = {.name = {context_.cluster_id, {}}}}, nullptr); }

void ReplicaLink::OnClose(const absl::Status& status) {
  LOG_IF_EVERY_N_SEC(WARNING, (greeted_ || failures_ == 0) && report_.draining == 0, 0.05)
      << "no connection to replica " << entry_.name << " at " << entry_.frame_address << " ("
      << status.message() << "); using the other copies of its shards";
  Disconnect();
}

void ReplicaLink::Disconnect() {
  if (channel_) std::exchange(channel_, nullptr)->Close();
  greeted_ = late_ = silent_ = false;
  quiet_upkeeps_ = silent_upkeeps_ = 0;
  report_ = {};
  holdings_.clear();
  upkeeps_until_retry_ = failures_ = std::min(failures_ + 1, kLongestRetry);
  ++context_.changes;
  for (const auto& [id, sent] : std::exchange(sent_, {})) {
    if (sent.on_reply) sent.on_reply(nullptr);
  }
}

void ReplicaLink::Upkeep(Duration usual) {
  if (!channel_) {
    if (--upkeeps_until_retry_ <= 0) Connect();
    return;
  }
  if (silent_) ++silent_upkeeps_;
  if (!sent_.empty()) ++quiet_upkeeps_;
  if (quiet_upkeeps_ > kQuietLimit)
    return OnClose(absl::DeadlineExceededError("it has been silent for a second"));
  if (quiet_upkeeps_ > 1 || suspected_ > heard_) Suspect(BootClock::now());
  // By then most of its frames would be hedged if it were like the others.
  late_ = latency_ > (3 * usual) + milliseconds(10);
  if (late_ && !silent_) Ping();
}

Division::Replica ReplicaLink::Describe(const DataName& name, uint32_t shards) {
  if (!greeted_) return {};
  const auto [known, is_new] = holdings_.try_emplace(name.generation);
  Holdings& holdings = known->second;
  if (is_new && entry_.ready.contains(name.generation)) holdings.shards = entry_.ready.at(name.generation);
  std::erase_if(holdings.shards, [&](uint32_t shard) { return shard >= shards; });
  if (holdings.shards.empty()) Inquire(name, shards);
  Division::Replica described{holdings.shards, standing(), static_cast<double>(entry_.cores),
                              static_cast<double>(report_.speed), report_.busy_percent / 100.};
  if (holdings_.size() > kMostGenerations) holdings_.erase(holdings_.begin());
  return described;
}

void ReplicaLink::Inquire(const DataName& name, uint32_t shards) {
  const auto known = holdings_.find(name.generation);
  const Instant now = BootClock::now();
  if (known == holdings_.end() || now - known->second.asked < kInquiryPeriod) return;
  known->second.asked = now;
  Frame inquiry{.header = {.name = name}};
  for (uint32_t shard = 0; shard < shards; ++shard) inquiry.parts.push_back({shard});
  Send(std::move(inquiry), nullptr);
}

bool ReplicaLink::Unproven(uint64_t generation) const {
  if (!greeted_) return failures_ == 0;
  const auto known = holdings_.find(generation);
  return known != holdings_.end() && known->second.asked != Instant() && !known->second.told && !silent_;
}

uint64_t ReplicaLink::FloorPast(uint64_t generation) const {
  const auto known = holdings_.find(generation);
  const bool retired =
      known != holdings_.end() && known->second.shards.empty() && known->second.floor > generation;
  return retired ? known->second.floor : 0;
}

Duration ReplicaLink::Patience(Priority priority) const {
  const Duration paced = microseconds(priority == Priority::kUrgent ? 0 : report_.period_us);
  return paced + (latency_ * 5 / 4) + kLeastLatency;
}

void ReplicaLink::Suspect(Instant now) {
  if (!greeted_ || now - heard_ < Patience(Priority::kOrdinary)) return;
  if (suspected_ < heard_) {
    suspected_ = now;
    Ping();
  } else if (now - suspected_ >= Patience(Priority::kUrgent)) {
    Change(silent_, true);
  }
}

Standing ReplicaLink::standing() const {
  if (silent_) return Standing::kSilent;
  return late_ || report_.draining != 0 || entry_.draining ? Standing::kLate : Standing::kGood;
}

void ReplicaLink::Send(Frame frame, OnReply on_reply) {
  frame.header.id = ++last_id_;
  sent_.emplace_hint(sent_.end(), last_id_,
                     Sent{BootClock::now(), frame.header, frame.parts, std::move(on_reply)});
  channel_->Send(std::move(frame));
}

void ReplicaLink::OnFrame(const Frame& reply) {
  const auto found = sent_.find(reply.header.id);
  if (found == sent_.end()) return OnClose(absl::DataLossError("it sent a frame that was not asked for"));
  if (reply.header.name.cluster != found->second.header.name.cluster) {
    return OnClose(absl::FailedPreconditionError("it has not joined this cluster"));
  }
  const bool answered = reply.header.kind == FrameKind::kAnswer;
  if (answered && (reply.header.name != found->second.header.name || reply.parts != found->second.parts)) {
    return OnClose(absl::DataLossError("it answered for other data than was asked for"));
  }
  const Sent sent = std::move(sent_.extract(found).mapped());
  Learn(sent, reply);
  if (sent.on_reply) sent.on_reply(answered ? &reply : nullptr);
}

void ReplicaLink::Learn(const Sent& sent, const Frame& reply) {
  heard_ = BootClock::now();
  quiet_upkeeps_ = silent_upkeeps_ = failures_ = 0;
  Change(greeted_, true);
  Change(silent_, false);
  Change(report_.draining, reply.header.draining);
  report_ = reply.header;

  const bool longer = heard_ - sent.at - microseconds(reply.header.paced_us) > latency_;
  if (sent.header.kind == FrameKind::kScan && sent.header.priority <= Priority::kOrdinary) {
    // Steps of 19 up to 1 down come to rest where one in twenty is longer.
    latency_ = std::max(kLeastLatency, latency_ + (latency_ / 200 * (longer ? 19 : -1)));
    timed_ = heard_;
    if (sent.header.priority == Priority::kOrdinary) newest_answered_ = std::max(newest_answered_, sent.at);
  } else if (late_ && !longer && sent.parts.empty()) {
    latency_ -= latency_ / 5;
  }

  const auto known = holdings_.find(sent.header.name.generation);
  if (reply.header.kind != FrameKind::kHolds || sent.parts.empty() || known == holdings_.end()) return;
  // Its word replaces ours for the shards that it was asked about.
  std::vector<uint32_t> shards = known->second.shards;
  std::erase_if(shards, [&](uint32_t shard) {
    return std::ranges::binary_search(sent.parts, shard, {}, &Part::shard);
  });
  for (const Part& part : reply.parts) {
    if (std::ranges::binary_search(sent.parts, part.shard, {}, &Part::shard)) shards.push_back(part.shard);
  }
  std::ranges::sort(shards);
  Change(known->second.shards, shards);
  known->second.told = true;
  known->second.floor = reply.header.takedowns_or_floor;
}

}  // namespace genpin
