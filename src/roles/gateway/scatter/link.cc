#include "roles/gateway/scatter/link.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <numeric>
#include <utility>

#include "absl/log/log.h"
#include "io/sections/position.h"
#include "roles/gateway/scatter/round.h"
#include "rollout/record/fleet/reach.h"
#include "rollout/record/keys.h"
#include "search/codes/messages.h"

namespace genpin {
namespace {

using std::chrono::milliseconds;

// No request lives longer than this many upkeeps, so nobody gains from a longer wait.
constexpr int kQuietLimit = 10;
constexpr Duration kInquiryPeriod = milliseconds(250);
constexpr size_t kMostGenerations = 32;    // four for each model
constexpr int kUpkeepsBetweenPings = 150;  // on a link that carries nothing else
constexpr int kUpkeepsInUse = 3;           // after a scan
constexpr int kMostFailures = 77;          // after which an address is dialled once a minute
constexpr int kHaste = 32;                 // how much more often while a shard is short of copies

}  // namespace

ReplicaLink::ReplicaLink(LinkContext& context, std::shared_ptr<const ReplicaEntry> entry)
    : context_(context), entry_(std::move(entry)), last_seen_(context.sightings.Of(entry_->frame_address)) {
  Connect();
}

ReplicaLink::~ReplicaLink() {
  if (channel_) channel_->Close();
}

void ReplicaLink::Update(const std::shared_ptr<const ReplicaEntry>& entry) {
  if (entry == entry_) return;
  const bool restarted = entry->incarnation != entry_->incarnation;
  const bool changed = entry->ready != entry_->ready || entry->live != entry_->live || restarted;
  entry_ = entry;
  if (restarted) {
    reached_ = false;
    failures_ = std::min(failures_, 1);
    upkeeps_ungreeted_ = upkeeps_until_ping_ = 0;
  }
  if (!changed) return;
  holdings_.clear();
  if (!channel_) Connect();
}

bool ReplicaLink::Unreached() const {
  if (greeted_ || !entry_->live || entry_->draining || failures_ < kReachAttempts) return false;
  // One that has died loses its lease, and needs no word from every gateway.
  return !reached_ || upkeeps_ungreeted_ * kUpkeepPeriod > keys::kNodeLease;
}

// Many gateways dial each address, and most that etcd no longer lists never answer again.
int ReplicaLink::UpkeepsBetweenDials() const {
  const int usual = entry_->live || failures_ < kQuietLimit ? std::min(failures_, kQuietLimit)
                                                            : failures_ * failures_ / kQuietLimit;
  return needed_ ? usual / kHaste : usual;
}

void ReplicaLink::Connect() {
  ++connection_;
  channel_ = Channel::Connect(context_.io, entry_->frame_address,
                              {.tls = context_.tls,
                               .budget = context_.budget,
                               .on_frame = [this](const Frame& reply) { OnFrame(reply); },
                               .on_close = [this](const absl::Status& status) { OnClose(status); }});
  Ping();
}

void ReplicaLink::Ping() { Send({.header = {.name = {context_.cluster_id, {}}}}, nullptr); }

void ReplicaLink::OnClose(const absl::Status& status) {
  LOG_IF_EVERY_N_SEC(WARNING, (greeted_ || failures_ == 0) && !draining_, 0.05)
      << "no connection to replica " << entry_->name << " at " << entry_->frame_address << " ("
      << status.message() << "); using the other copies of its shards";
  // A firewall may have reset it, and then the replica is as ready as before.
  Disconnect(/*redial=*/absl::IsUnavailable(status) && greeted_ && !draining_ &&
             !std::exchange(redialled_, true));
}

void ReplicaLink::Probe() {
  if (greeted_ && sent_.empty()) Ping();
}

std::map<uint32_t, ReplicaLink::Sent> ReplicaLink::Close() {
  if (channel_) std::exchange(channel_, nullptr)->Close();
  greeted_ = following_ = draining_ = suspected_ = silent_ = false;
  quiet_upkeeps_ = 0;
  account_.Forgive();
  holdings_.clear();
  told_ = nullptr;
  lagging_generation_ = 0;
  ++context_.changes;
  return std::exchange(sent_, {});
}

void ReplicaLink::Fail(const std::map<uint32_t, Sent>& under_way) {
  for (const auto& [id, sent] : under_way) {
    if (sent.on_reply) sent.on_reply(nullptr);
  }
}

void ReplicaLink::Disconnect(bool redial) {
  const std::map<uint32_t, Sent> failed = Close();
  lost_at_ = BootClock::now();
  if (redial) {
    Connect();
  } else {
    failures_ = std::min(failures_ + 1, kMostFailures);
    upkeeps_closed_ = 0;
    needed_ = false;
  }
  Fail(failed);
}

void ReplicaLink::FollowOtherLanes() {
  const bool stuck = !channel_ || silent_ || (!greeted_ && quiet_upkeeps_ > 1);
  if (!stuck || following_ || !SeenSinceLost()) return;
  // In a task of their own, since the round that calls this may be among them.
  boost::asio::post(context_.io, [failed = Close()] { Fail(failed); });
  following_ = true;
  Connect();
}

void ReplicaLink::Upkeep() {
  upkeeps_in_use_ = std::max(upkeeps_in_use_ - 1, 0);
  redialled_ = false;
  upkeeps_ungreeted_ = greeted_ ? 0 : upkeeps_ungreeted_ + 1;
  if (!channel_) {
    if (++upkeeps_closed_ >= UpkeepsBetweenDials()) Connect();
    return;
  }
  if (!sent_.empty()) ++quiet_upkeeps_;
  if (quiet_upkeeps_ > kQuietLimit)
    return OnClose(absl::DeadlineExceededError("it has been silent for a second"));
  if (suspected_ && !sent_.empty()) lost_at_ = sent_.begin()->second.at;
  if (std::exchange(silent_, suspected_) != suspected_) ++context_.changes;
  suspected_ = greeted_ && (quiet_upkeeps_ > 1 || account_.Lag(BootClock::now()) > *context_.patience);
  if (suspected_) Ping();
  if (--upkeeps_until_ping_ <= 0) Probe();
  if (!holdings_.contains(lagging_generation_)) lagging_generation_ = 0;
  if (lags()) Inquire(lagging_generation_, BootClock::now());
  for (const auto& [generation, holdings] : holdings_) {
    if (holdings.shards.size() < std::max<size_t>(1, ToHold(holdings.shard_count).size()) &&
        holdings.floor <= generation)
      Inquire(generation, BootClock::now() - kInquiryPeriod);
  }
}

std::vector<uint32_t> ReplicaLink::ShardsOf(const DataName& name, uint32_t shards) {
  if (!greeted_) return {};
  const auto [known, is_new] = holdings_.try_emplace(name.generation, Holdings{name, shards});
  Holdings& holdings = known->second;
  if (is_new) {
    // Nearly all have a generation when it is asked for, whatever its model, and a wrong guess costs one
    // frame.
    const bool known_ready = entry_->ready.contains(name.generation);
    const std::span<const uint32_t> likely = known_ready ? entry_->ready.at(name.generation) : ToHold(shards);
    holdings.shards.assign(likely.begin(), likely.end());
    std::erase_if(holdings.shards, [&](uint32_t shard) { return shard >= shards; });
    if (!known_ready || holdings.shards.empty()) Inquire(name.generation, BootClock::now());
  }
  std::vector<uint32_t> held = holdings.shards;
  holdings.routed = BootClock::now();
  if (holdings_.size() > kMostGenerations) {
    holdings_.erase(
        std::ranges::min_element(holdings_, {}, [](const auto& one) { return one.second.routed; }));
    ++context_.changes;  // A model that is seldom published may still use it.
  }
  return held;
}

std::span<const uint32_t> ReplicaLink::ToHold(uint32_t shard_count) const {
  const auto held = entry_->held.find(shard_count);
  return held == entry_->held.end() ? std::span<const uint32_t>() : held->second;
}

Instant ReplicaLink::Holdings::FreshFrom(Instant since) const {
  return shards.empty() || changing ? since : since - kInquiryPeriod;
}

void ReplicaLink::Inquire(uint64_t generation, Instant since) {
  needed_ = true;
  const auto known = holdings_.find(generation);
  if (known == holdings_.end()) return;
  Holdings& holdings = known->second;
  if (holdings.asked >= holdings.FreshFrom(since)) return;
  holdings.asked = BootClock::now();
  Frame inquiry{.header = {.name = holdings.name}, .shards = std::vector<uint32_t>(holdings.shard_count)};
  std::iota(inquiry.shards.begin(), inquiry.shards.end(), 0);
  Send(std::move(inquiry), nullptr);
}

bool ReplicaLink::Unproven(uint64_t generation, Instant since) const {
  if (!greeted_) return dialling() || (channel_ && SeenSinceLost());
  const auto known = holdings_.find(generation);
  if (known == holdings_.end() || silent_) return false;
  const Holdings& holdings = known->second;
  return holdings.asked > holdings.told && holdings.told < holdings.FreshFrom(since);
}

uint64_t ReplicaLink::FloorPast(uint64_t generation) const {
  const auto known = holdings_.find(generation);
  const bool retired =
      known != holdings_.end() && known->second.shards.empty() && known->second.floor > generation;
  return retired ? known->second.floor : 0;
}

Duration ReplicaLink::LeastArrears() const {
  return silent() ? Duration::max() : Duration(draining_ || entry_->draining || lags() ? 1 : 0);
}

Duration ReplicaLink::Arrears(Instant now) const {
  return std::max(LeastArrears(), account_.Lag(now) - context_.patience.BeforeHedge());
}

Duration ReplicaLink::ArrearsAsReader(Instant now, bool pooled) const {
  return std::max(LeastArrears(), account_.Standstill(now, context_.patience.BeforeHedge(pooled)));
}

Duration ReplicaLink::Queueing(Priority priority, Instant now) const {
  return std::max(queued_[static_cast<size_t>(priority)], account_.Lag(now) - *context_.patience);
}

void ReplicaLink::TellRestored(uint64_t version, uint32_t check,
                               const std::shared_ptr<const Restored>& restored) {
  if (told_ == restored) return;
  told_ = restored;
  const std::string_view ids(reinterpret_cast<const char*>(restored->ids.data()),
                             restored->ids.size() * sizeof(int64_t));
  Send({.header = {.name = {context_.cluster_id, {}}},
        .terms = {version, check, static_cast<uint32_t>(version - restored->since)},
        .sections = Sections({{SectionId::kRestored, ids}}, restored)},
       nullptr);
}

void ReplicaLink::Send(Frame frame, OnReply on_reply) {
  const Instant now = BootClock::now();
  frame.header.id = ++last_id_;
  // Within one machine, packing costs more than its bytes save.
  frame.takes_packed_hits = frame.header.kind == FrameKind::kScan && !channel_->local();
  const bool needs_pass = frame.header.kind == FrameKind::kScan && !IsLookUp(frame.sections);
  if (needs_pass && frame.header.priority == Priority::kOrdinary) account_.Owe(now);
  sent_.emplace_hint(sent_.end(), last_id_,
                     Sent{now, frame.header, frame.shards, std::move(on_reply), needs_pass});
  channel_->Send(std::move(frame));
}

void ReplicaLink::OnFrame(const Frame& reply) {
  const auto found = sent_.find(reply.header.id);
  if (found == sent_.end()) return OnClose(absl::DataLossError("it sent a frame that was not asked for"));
  if (reply.header.name.cluster != found->second.header.name.cluster) {
    return OnClose(absl::FailedPreconditionError("it has not joined this cluster"));
  }
  const bool answered = reply.header.kind == FrameKind::kAnswer;
  if (answered && (reply.header.name != found->second.header.name || reply.shards != found->second.shards)) {
    return OnClose(absl::DataLossError("it answered for other data than was asked for"));
  }
  const Sent sent = std::move(sent_.extract(found).mapped());
  quiet_upkeeps_ = failures_ = 0;
  upkeeps_until_ping_ = kUpkeepsBetweenPings;
  reached_ = true;
  last_seen_->store(BootClock::now(), std::memory_order_relaxed);
  suspected_ = false;
  if (std::exchange(silent_, false)) ++context_.changes;
  if (!std::exchange(greeted_, true)) {
    ++context_.changes;
    std::string_view pool = reply.sections.Find(SectionId::kCorePool).value_or("");
    if (!Consume(pool, &pool_)) pool_ = {};
  }
  if (sent.header.kind == FrameKind::kScan) upkeeps_in_use_ = kUpkeepsInUse;
  draining_ = reply.report.draining != 0;
  has_no_shards_ = !answered && reply.sections.Find(SectionId::kNoShards).has_value();
  if (answered && sent.needs_pass)
    queued_[static_cast<size_t>(sent.header.priority)] = std::chrono::microseconds(reply.report.queued_us);
  const bool dropped = reply.header.kind == FrameKind::kDropped;
  const bool full = dropped && !DroppedAsBehind(reply.sections);
  if (full) account_.NoteDrop(BootClock::now());
  if (sent.needs_pass && sent.header.priority == Priority::kOrdinary) {
    const Instant now = BootClock::now();
    if (answered) {
      context_.patience.Observe(now - sent.at, std::chrono::microseconds(reply.report.queued_us));
      context_.usual.Observe(now - sent.at);
      account_.Answered(sent.at, now, *context_.usual);
    } else {
      full ? account_.Refused(sent.at, now) : account_.Settle(sent.at, now);
    }
  }
  if (reply.header.kind == FrameKind::kHolds && !sent.shards.empty()) LearnHoldings(sent, reply);
  if (!sent.shards.empty()) LearnPosition(sent, reply);
  if (sent.on_reply) sent.on_reply(answered || dropped ? &reply : nullptr);
}

void ReplicaLink::LearnPosition(const Sent& sent, const Frame& reply) {
  const uint64_t generation = sent.header.name.generation;
  const uint64_t position = PositionIn(reply.sections, SectionId::kPosition);
  if (!reply.shards.empty() &&
      (context_.log_front.Lags(position, sent.at) || DroppedAsBehind(reply.sections))) {
    lagging_generation_ = generation;
  } else if (generation == lagging_generation_) {
    lagging_generation_ = 0;
  }
}

// Its word replaces ours for the shards that it was asked about.
void ReplicaLink::LearnHoldings(const Sent& sent, const Frame& reply) {
  const auto known = holdings_.find(sent.header.name.generation);
  if (known == holdings_.end()) return;
  Holdings& holdings = known->second;
  std::vector<uint32_t> shards;
  std::ranges::set_difference(holdings.shards, sent.shards, std::back_inserter(shards));
  std::ranges::set_intersection(reply.shards, sent.shards, std::back_inserter(shards));
  std::ranges::sort(shards);
  // One that turns a scan down and is past its generation has retired it, whichever shards it was asked for.
  if (sent.header.kind == FrameKind::kScan && reply.report.floor > known->first) shards.clear();
  holdings.changing = std::exchange(holdings.shards, shards) != shards;
  if (holdings.changing) ++context_.changes;
  if (sent.header.kind == FrameKind::kInquiry) holdings.told = std::max(holdings.told, sent.at);
  holdings.floor = reply.report.floor;
}

}  // namespace genpin
