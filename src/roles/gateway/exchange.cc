#include "roles/gateway/exchange.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "absl/container/inlined_vector.h"
#include "io/net/timer.h"

namespace genpin {
namespace {

// How often to look again while a connection or an inquiry is under way.
constexpr Duration kRecheck = std::chrono::milliseconds(1);
// With the lane's budget spent, a frame this many times late is still hedged. Load does not explain that, as
// the usual latency would have risen with it.
constexpr int kHopelessDelays = 8;
// So is one this late, since its shard would be given up before the other replicas had had their chance.
constexpr Duration kHopeless = std::chrono::milliseconds(200);
// A replica that is behind scans all that waits at once, and says nothing meanwhile.
constexpr Duration kAliveWithin = std::chrono::milliseconds(300);
// Less than it takes the queue behind a silent shard to look like overload.
constexpr Duration kQuietAfter = std::chrono::milliseconds(150);

// One frame's way to an answer. Its timer, its links' callbacks and its unsent copies keep it alive.
class Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(ShardLane& lane, ReplicaSet& replicas, const ShardName& name, const Wave& wave)
      : lane_(lane),
        replicas_(replicas),
        name_(name),
        left_(wave.left),
        turn_(wave.turn),
        on_beat_(wave.on_beat),
        audit_(wave.rounds.front()->audit),
        timer_(lane.io) {}

  void Add(std::shared_ptr<SearchRound> round) { parts_.push_back({std::move(round)}); }

  void Advance() {
    const Instant now = BootClock::now();
    GiveUpUntil(now);
    if (Settled()) return;
    if (under_way_ == 0) {
      SendOrGiveUp(now);
    } else if (now >= look_again_) {
      Hedge(now);
    }
    if (!Settled()) Wait();
  }

 private:
  struct Part {
    std::shared_ptr<SearchRound> round;
    bool settled = false;
  };

  void SendOrGiveUp(Instant now) {
    const ReplicaSet::Choice choice = replicas_.Choose(name_, turn_, tried_);
    if (choice.link == nullptr) {
      look_again_ = now + kRecheck;
      if (!choice.worth_waiting) GiveUpUntil(Instant::max());
      return;
    }
    Send(*choice.link, tried_.empty() ? lane_.metrics.first_frames : lane_.metrics.failover_frames, now);
    lane_.hedges.EarnFromFrame();
    replicas_.hedges().Earn();
    if (choice.probe != nullptr && !audit_) Send(*choice.probe, lane_.metrics.probe_frames, now);
    look_again_ = lane_.hedging && !audit_ ? now + lane_.hedges.delay() : Instant::max();
  }

  void Hedge(Instant now) {
    const Duration delay = lane_.hedges.delay();
    look_again_ = now + delay;
    if (!replicas_.hedges().available()) return;
    ReplicaLink* other = replicas_.Choose(name_, turn_, tried_).link;
    if (other != nullptr &&
        (lane_.hedges.TakeHedge() || now - last_sent_ > std::min(kHopelessDelays * delay, kHopeless))) {
      replicas_.hedges().Spend();
      Send(*other, lane_.metrics.hedge_frames, now);
    }
  }

  void Send(ReplicaLink& link, prometheus::Counter& counter, Instant now) {
    Frame frame{.header = {.kind = audit_ ? FrameKind::kAudit : FrameKind::kScan,
                           .beat = on_beat_ && tried_.empty(),
                           .name = name_},
                .storage = shared_from_this()};
    frame.sections.reserve(parts_.size());
    Instant last_use = now;
    for (const Part& part : parts_) {
      frame.sections.push_back(part.round->requests.bytes);
      last_use = std::max(last_use, part.round->give_up);
    }
    frame.header.time_us = (last_use - now) / std::chrono::microseconds(1);
    link.Send(std::move(frame), [self = shared_from_this()](const Frame* reply) { self->OnReply(reply); });
    counter.Increment();
    tried_.push_back(&link);
    last_sent_ = now;
    ++under_way_;
  }

  void OnReply(const Frame* reply) {
    --under_way_;
    if (reply == nullptr) return Advance();
    const auto cpu_us = static_cast<uint32_t>(reply->header.cpu_us / parts_.size());
    for (size_t i = 0; i < parts_.size(); ++i) {
      Settle(parts_[i], {.cpu_us = cpu_us,
                         .scan_us = reply->header.time_us,
                         .crowded = reply->header.beat != 0,
                         .reply = reply->sections[i],
                         .storage = reply->storage});
    }
  }

  void GiveUpUntil(Instant time) {
    for (Part& part : parts_) {
      if (part.settled || part.round->give_up > time) continue;
      Settle(part, {.lost = true,
                    .timeout = time == Instant::max() ? Timeout::kNone : WhyLate(time),
                    .floor = replicas_.FloorPast(name_.generation)});
    }
  }

  Timeout WhyLate(Instant now) const {
    const Duration silence = now - replicas_.LastHeard();
    if (silence < kQuietAfter) return Timeout::kBehind;
    return silence < kAliveWithin ? Timeout::kQuiet : Timeout::kSilent;
  }

  void Settle(Part& part, ShardResult result) {
    if (std::exchange(part.settled, true)) return;
    if (part.round->Settle(name_.shard, std::move(result)) && !audit_) {
      lane_.metrics.Time(Step::kShards, BootClock::now() - left_);
    }
    if (++settled_ == parts_.size()) timer_.cancel();
  }

  bool Settled() const { return settled_ == parts_.size(); }

  void Wait() {
    Instant until = look_again_;
    for (const Part& part : parts_) {
      if (!part.settled) until = std::min(until, part.round->give_up);
    }
    timer_.expires_at(until);
    timer_.async_wait([self = shared_from_this()](const boost::system::error_code& cancelled) {
      if (!cancelled) self->Advance();
    });
  }

  ShardLane& lane_;
  ReplicaSet& replicas_;
  const ShardName name_;
  const Instant left_;
  const uint64_t turn_;
  const bool on_beat_;
  const bool audit_;
  Timer timer_;

  std::vector<Part> parts_;  // one for each section
  size_t settled_ = 0;
  absl::InlinedVector<const ReplicaLink*, 4> tried_;  // only compared, as a link may be gone
  int under_way_ = 0;
  Instant last_sent_;
  Instant look_again_;
};

}  // namespace

void AskShard(ShardLane& lane, ReplicaSet& replicas, uint32_t shard, const Wave& wave) {
  const ShardName name(lane.cluster_id, wave.rounds.front()->key, shard);
  // A shard with no replica is missing even from an answer that did not need it.
  const ReplicaSet::Choice choice = replicas.Choose(name, wave.turn, {});
  const bool reachable = choice.link != nullptr || choice.worth_waiting;

  std::shared_ptr<Exchange> exchange;
  for (const std::shared_ptr<SearchRound>& round : wave.rounds) {
    if (!reachable) {
      round->Settle(shard, {.lost = true, .floor = replicas.FloorPast(name.generation)});
    } else {
      if (!exchange) exchange = std::make_shared<Exchange>(lane, replicas, name, wave);
      exchange->Add(round);
    }
  }
  if (exchange) exchange->Advance();
}

}  // namespace genpin
