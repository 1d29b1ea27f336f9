#include "roles/gateway/scatter/exchange.h"

#include <algorithm>
#include <deque>
#include <memory>
#include <optional>
#include <utility>

#include "io/net/timer.h"
#include "io/sections/position.h"

namespace genpin {
namespace {

using std::chrono::microseconds;

// How often to look again at shards that are overdue, or have no copy to ask.
constexpr Duration kRecheck = std::chrono::milliseconds(2);
// A frame that is this late is taken for lost, and its hedge needs no budget.
constexpr int kPatiencesUntilLost = 4;
// No other copy reads a divided shard at present, so a hedge costs its copy a pass, as several frames do.
constexpr double kDividedHedgeCost = 5;

// Its timer, its links' callbacks and its unsent frames keep it alive.
class Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(Lane& lane, Round round) : lane_(lane), round_(std::move(round)), timer_(lane.io()) {}

  void Begin() {
    for (uint32_t shard = 0; shard < round_.shards; ++shard) {
      if (!std::ranges::binary_search(round_.skipped, shard)) root_.shards.push_back(shard);
    }
    Advance();
  }

 private:
  // Shards, and the replica that was asked for them.
  struct Ask {
    std::vector<uint32_t> shards;
    std::shared_ptr<ReplicaLink> link;  // null for the root, and for shards that had no copy left
    Ask* parent = nullptr;
    std::vector<Ask*> replacements;  // share its shards out among them
    size_t uncovered = 0;            // of those
    bool pending = false;
    bool dropped = false;           // by its replica, or by that of one that it replaces
    bool covered = false;           // by its answer, or by all its replacements
    uint64_t connection = 0;        // of the link
    HedgeBudget* hedges = nullptr;  // of its set, once it is sent
    Instant sent;
    Instant overdue;
    std::optional<Frame> answer;
    Duration transit{};
    bool divided = false;  // whether its shards' set was
  };

  void Advance() {
    if (!round_.done) return;
    const Instant now = BootClock::now();
    next_ = now < round_.give_up ? round_.give_up : std::min(round_.deadline, now + kRecheck);
    const bool hope = now < round_.deadline && Tend(root_, now);
    if ((!hope || now >= round_.give_up) && Conclude(now, /*last_chance=*/!hope)) return;
    timer_.expires_at(next_);
    timer_.async_wait([self = shared_from_this()](const boost::system::error_code& cancelled) {
      if (!cancelled) self->Advance();
    });
  }

  // Replaces what has failed or is overdue. Returns whether more of it may yet be covered.
  bool Tend(Ask& ask, Instant now) {
    if (ask.covered) return false;
    const Instant overdue = Overdue(ask, now);
    if (ask.replacements.empty() && (!ask.pending || now >= overdue)) Replace(ask, now);
    bool hope = ask.pending;
    for (Ask* replacement : ask.replacements) hope |= Tend(*replacement, now);
    if (!ask.replacements.empty()) return hope;
    hope = hope || lane_.Unproven(round_);
    if (hope) next_ = std::min(next_, ask.pending && now < overdue ? overdue : now + kRecheck);
    return hope;
  }

  // Or when to look again.
  Instant Overdue(const Ask& ask, Instant now) {
    if (!ask.pending) return ask.overdue;
    const Account& account = ask.link->account();
    // A costly frame has no usual latency, but the ordinary ones show whether its copy is sick.
    if (round_.priority == Priority::kCostly) {
      const Duration usual = UsualTimeBeforeHedge(ask.shards[0]);
      const bool sick = now >= ask.sent + usual && account.Standstill(now, usual) > Duration();
      return std::min(ask.overdue, sick ? now : now + usual);
    }
    // Hedging a reader that is only busy would soon make the other late too.
    return ask.divided ? account.OverdueUnlessBusy(ask.sent, ask.overdue - ask.sent) : ask.overdue;
  }

  void Replace(Ask& ask, Instant now) {
    std::vector<const ReplicaLink*> tried;
    std::vector<const ReplicaLink*> reconnected;  // These get a second try, in case the fault lay on the way.
    for (const Ask* earlier = &ask; earlier != nullptr; earlier = earlier->parent) {
      // One that refused because some of the shards have moved may be the only copy of the others.
      const bool moved = earlier->link && !earlier->pending &&
                         !std::ranges::includes(earlier->link->ShardsOf(lane_.NameOf(round_), round_.shards),
                                                earlier->shards);
      if (!earlier->link || moved) continue;
      const ReplicaLink* const link = earlier->link.get();
      const bool again =
          link->connection() != earlier->connection && std::ranges::count(reconnected, link) == 0;
      (again ? reconnected : tried).push_back(link);
    }
    if (ask.dropped && !lane_.HedgesOfSet(round_, ask.shards[0]).Allows()) AddFullCopies(ask, now, tried);
    // Copies would else be found silent one by one, if they stand by or the work waits long for each.
    if (ask.pending) {
      for (const auto& copy : lane_.RoutesFor(round_).CopiesOf(ask.shards[0])) {
        if (round_.priority != Priority::kOrdinary || !copy->in_use()) copy->Probe();
      }
    }
    std::vector<Routes::Share> shares = lane_.RoutesFor(round_).Divide(ask.shards, tried, now);
    const auto frames =
        std::ranges::count_if(shares, [](const auto& share) { return share.link != nullptr; });
    if (frames < std::ssize(shares)) lane_.Inquire(round_);
    // A replica that has failed or is silent is not doing its work, so moving that adds no load.
    const bool hedge = ask.pending && !ask.link->silent();
    if (frames == 0 || (hedge && !MayHedge(ask, shares, now))) return;

    ask.uncovered = shares.size();
    bool adds_load = hedge;
    for (Routes::Share& share : shares) {
      Ask& replacement = asks_.emplace_back(Ask{std::move(share.shards), std::move(share.link), &ask});
      ask.replacements.push_back(&replacement);
      replacement.dropped = ask.dropped;
      if (!replacement.link) continue;
      adds_load |= ask.dropped && replacement.link->account().Full(now);
      Send(replacement, now);
    }
    if (adds_load) lane_.HedgesOfSet(round_, ask.shards[0]).Spend();
    GatewayMetrics& metrics = lane_.metrics();
    prometheus::Counter& later = hedge ? metrics.hedge_frames : metrics.failover_frames;
    (ask.parent == nullptr ? metrics.first_frames : later).Increment(static_cast<double>(frames));
  }

  // When all are short of room, each frame would else go to every one of them.
  void AddFullCopies(const Ask& ask, Instant now, std::vector<const ReplicaLink*>& spared) {
    for (const uint32_t shard : ask.shards) {
      for (const auto& copy : lane_.RoutesFor(round_).CopiesOf(shard)) {
        if (copy->account().Full(now) && std::ranges::count(spared, copy.get()) == 0)
          spared.push_back(copy.get());
      }
    }
  }

  // A hedge to a copy that is behind too would only lengthen the queue that it waits in.
  bool MayHedge(const Ask& ask, std::span<const Routes::Share> shares, Instant now) const {
    const bool lost = now - ask.sent > kPatiencesUntilLost * (ask.overdue - ask.sent);
    return (lost || ask.hedges->Allows()) && std::ranges::none_of(shares, [&](const Routes::Share& share) {
             return share.link && share.link->account().Queues(now, lane_.patience());
           });
  }

  Duration UsualTimeBeforeHedge(uint32_t shard) {
    return lane_.PatienceOfSet(round_, shard).BeforeHedge(lane_.RoutesFor(round_).pooled());
  }

  Duration TimeBeforeHedge(uint32_t shard) {
    const Duration usual = UsualTimeBeforeHedge(shard);
    // Work that waits behind other work has no usual latency.
    return round_.priority == Priority::kOrdinary ? usual
                                                  : std::max(usual, (round_.give_up - round_.planned) / 4);
  }

  void Send(Ask& ask, Instant now) {
    ask.pending = true;
    ask.divided = lane_.RoutesFor(round_).IsDivided(ask.shards[0]);
    ask.connection = ask.link->connection();
    ++pending_;
    ask.hedges = &lane_.HedgesOfSet(round_, ask.shards[0]);
    ask.hedges->Sent();
    ask.sent = BootClock::now();
    ask.overdue = ask.sent + TimeBeforeHedge(ask.shards[0]);
    // One that our etcd does not list may live on a copy of the store, whose earlier lists are not ours.
    const uint32_t subsets = ask.link->entry().live ? round_.takedown_subsets : 0;
    if (ask.link->entry().live && round_.restored != nullptr)
      ask.link->TellRestored(round_.takedown_version, round_.takedown_check, round_.restored);
    ask.link->Send(
        {.header = {.kind = FrameKind::kScan, .priority = round_.priority, .name = lane_.NameOf(round_)},
         .terms = {.takedown_version = round_.takedown_version,
                   .takedown_check = round_.takedown_check,
                   .takedown_subsets = subsets,
                   .time_left_us = static_cast<uint64_t>((round_.deadline - now) / microseconds(1))},
         .shards = ask.shards,
         .sections = round_.sections,
         .payload = round_.request,
         .storage = shared_from_this()},
        [self = shared_from_this(), &ask](const Frame* reply) { self->OnReply(ask, reply); });
  }

  void OnReply(Ask& ask, const Frame* reply) {
    ask.pending = false;
    --pending_;
    if (reply != nullptr && reply->header.kind == FrameKind::kAnswer) {
      ask.hedges->Replied(BootClock::now() <= ask.overdue, ask.divided ? 1 / kDividedHedgeCost : 1);
    } else {
      ask.hedges->Failed();
    }
    if (reply != nullptr && reply->header.kind == FrameKind::kDropped) {
      if (DroppedAsBehind(reply->sections)) {
        behind_.push_back(ask.link);
      } else {
        ask.dropped = true;
      }
      return Advance();
    }
    if (reply != nullptr && round_.priority == Priority::kOrdinary)
      lane_.PatienceOfSet(round_, reply->shards[0])
          .Observe(BootClock::now() - ask.sent, microseconds(reply->report.queued_us));
    if (!round_.done) return;
    if (reply == nullptr || !WellFormed(reply->payload, round_.queries)) return Advance();
    cpu_us_ += reply->report.cpu_us;
    // An answer that comes second tells nothing of what the round waited for.
    if (ask.covered) return;
    ask.answer = *reply;
    ask.transit = BootClock::now() - ask.sent - microseconds(reply->report.held_us);
    last_ = &ask;
    ask.covered = true;
    for (Ask* above = ask.parent; above != nullptr && !above->covered && --above->uncovered == 0;
         above = above->parent) {
      above->covered = true;
    }
    if (root_.covered || pending_ == 0) Advance();
  }

  // Gathers the answers that count, and the shards that lack one.
  static void Collect(Ask& ask, std::vector<Ask*>& answered, std::vector<uint32_t>& missing) {
    if (ask.answer) return answered.push_back(&ask);
    for (Ask* replacement : ask.replacements) Collect(*replacement, answered, missing);
    if (!ask.replacements.empty()) return;
    missing.insert(missing.end(), ask.shards.begin(), ask.shards.end());
  }

  // A copy that is behind is of no more use to this round than a dead one.
  bool HasFitCopy(uint32_t shard) {
    return std::ranges::any_of(lane_.RoutesFor(round_).CopiesOf(shard), [&](const auto& copy) {
      return !copy->silent() && std::ranges::count(behind_, copy) == 0;
    });
  }

  // Ends the round, unless it is still worth waiting for a live replica. Load is never a reason for a
  // partial answer.
  bool Conclude(Instant now, bool last_chance) {
    std::vector<Ask*> answered;
    std::vector<uint32_t> missing;
    Collect(root_, answered, missing);
    RoundResult result{.floor = missing.empty() ? 0 : lane_.FloorPast(round_.key.id)};
    if (result.floor != 0) {
      result.end = RoundResult::End::kRetired;
    } else if (std::ranges::any_of(missing, [&](uint32_t shard) { return HasFitCopy(shard); }) ||
               (answered.empty() && !behind_.empty())) {
      if (!last_chance) return false;
      result.end = behind_.empty() ? RoundResult::End::kOverdue : RoundResult::End::kBehind;
      if (!lane_.stalled()) result.queueing = now - round_.planned;
    } else {
      result.behind =
          std::ranges::any_of(missing, [&](uint32_t shard) { return lane_.RoutesFor(round_).Heard(shard); });
      result.missing = std::move(missing);
      result.missing.insert(result.missing.end(), round_.skipped.begin(), round_.skipped.end());
      std::ranges::sort(result.missing);
      Fill(answered, result);
    }
    result.cpu_us = cpu_us_;
    result.lane_has_time = lane_.HasTimeFor(round_.queries);
    timer_.cancel();
    std::exchange(round_.done, nullptr)(std::move(result));
    return true;
  }

  void Fill(std::span<Ask* const> answered, RoundResult& result) {
    if (answered.empty()) return;
    result.queueing = std::max(lane_.RoutesFor(round_).Queueing(round_.priority, BootClock::now()),
                               ReadersQueueing(answered));
    Duration nearest = Duration::max();
    result.answers.reserve(answered.size());
    for (Ask* ask : answered) {
      nearest = std::min(nearest, ask->transit);
      result.answers.push_back(
          {std::move(ask->shards), ask->answer->payload, ask->answer->storage, ask->answer->sections});
    }
    result.departed = began_;
    result.last_sent = last_->sent;
    result.last_in_replica = microseconds(last_->answer->report.held_us);
    result.last_answered = last_->sent + last_->transit + result.last_in_replica;
    result.last_replica = last_->link->entry().name;
    // What delays the way to every replica is a queue at this end.
    result.waited = (began_ - round_.planned) + lane_.Congestion(nearest);
  }

  // A round waits for every reader of a divided set, so the best copy's queue says too little. The longest
  // alone would count each hiccup in full. This is half-way between that and the mean.
  static Duration ReadersQueueing(std::span<Ask* const> answered) {
    Duration longest{};
    Duration sum{};
    int readers = 0;
    for (const Ask* ask : answered) {
      if (!ask->divided) continue;
      const Duration queued = microseconds(ask->answer->report.queued_us);
      longest = std::max(longest, queued);
      sum += queued;
      ++readers;
    }
    return (longest + (sum / std::max(readers, 1))) / 2;
  }

  Lane& lane_;
  Round round_;
  const Instant began_ = BootClock::now();
  Timer timer_;
  Ask root_;
  std::deque<Ask> asks_;       // all others
  const Ask* last_ = nullptr;  // to be answered
  size_t pending_ = 0;
  std::vector<std::shared_ptr<ReplicaLink>> behind_;  // in the item log
  Instant next_;                                      // when to advance
  uint64_t cpu_us_ = 0;
};

}  // namespace

void StartExchange(Lane& lane, Round round) { std::make_shared<Exchange>(lane, std::move(round))->Begin(); }

}  // namespace genpin
