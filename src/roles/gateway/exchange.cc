#include "roles/gateway/exchange.h"

#include <algorithm>
#include <deque>
#include <memory>
#include <optional>
#include <utility>

#include "absl/algorithm/container.h"
#include "io/net/timer.h"

namespace genpin {
namespace {

using std::chrono::microseconds;

// How often to look again at parts that are overdue, or have no copy to ask.
constexpr Duration kRecheck = std::chrono::milliseconds(2);
// Load does not explain a frame that others have overtaken for this long.
constexpr int kPatiencesUntilLost = 8;

// Its timer, its links' callbacks and its unsent frames keep it alive.
class Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(Lane& lane, Round round) : lane_(lane), round_(std::move(round)), timer_(lane.io()) {}

  void Begin() {
    root_ = &asks_.emplace_back();
    for (uint32_t shard = 0; shard < round_.shards; ++shard) {
      if (!std::ranges::binary_search(round_.skipped, shard)) root_->parts.push_back({shard});
    }
    Advance();
  }

 private:
  // Parts, and the replica that was asked for them.
  struct Ask {
    std::vector<Part> parts;
    std::shared_ptr<ReplicaLink> link;  // null for the root, and for parts that had no copy left
    Ask* parent = nullptr;
    std::vector<Ask*> replacements;  // share its parts out among them
    bool pending = false;
    bool covered = false;  // by its answer, or by all its replacements
    Instant sent;
    Instant overdue;
    Instant lost;  // from then on, replicas that are past it take it over whatever the budget
    std::optional<Frame> answer;
    Duration transit{};
  };

  void Advance() {
    if (!round_.done) return;
    const Instant now = BootClock::now();
    next_ = now < round_.give_up ? round_.give_up : std::min(round_.deadline, now + kRecheck);
    const bool hope = now < round_.deadline && Tend(*root_, now);
    if ((!hope || now >= round_.give_up) && Conclude(now, /*last_chance=*/!hope)) return;
    timer_.expires_at(next_);
    timer_.async_wait([self = shared_from_this()](const boost::system::error_code& cancelled) {
      if (!cancelled) self->Advance();
    });
  }

  // Replaces what has failed or is overdue. Returns whether more of it may yet be covered.
  bool Tend(Ask& ask, Instant now) {
    if (ask.covered) return false;
    if (ask.replacements.empty() && (!ask.pending || now >= ask.overdue)) Replace(ask, now);
    bool hope = ask.pending;
    for (Ask* replacement : ask.replacements) hope |= Tend(*replacement, now);
    if (!ask.replacements.empty()) return hope;
    hope = hope || lane_.Unproven(round_.key.id);
    if (hope) next_ = std::min(next_, ask.pending ? ask.overdue : now + kRecheck);
    return hope;
  }

  void Replace(Ask& ask, Instant now) {
    if (ask.pending) {
      ask.link->Suspect(now);
      ask.overdue = now + kRecheck;
      if (ask.link->Behind(ask.sent, now)) return;
    }
    const Lane::Routes& routes = lane_.RoutesFor(round_);
    std::vector<size_t> tried;
    for (const Ask* earlier = &ask; earlier != nullptr; earlier = earlier->parent) {
      if (earlier->link) tried.push_back(absl::c_find(routes.links, earlier->link) - routes.links.begin());
    }
    const bool first = tried.empty();
    std::vector<Division::Share> shares = routes.division.Divide(ask.parts, tried, first, turn_);
    const auto is_placed = [](const Division::Share& share) { return share.replica != Division::kNobody; };
    const auto is_heard = [&](const Division::Share& share) {
      return is_placed(share) && routes.links[share.replica]->standing() != Standing::kSilent;
    };
    if (std::ranges::none_of(shares, is_placed)) return;
    // A silent replica is not doing its work, so moving that to one that is heard from adds no load.
    const bool hedge =
        ask.pending && (ask.link->standing() != Standing::kSilent || std::ranges::none_of(shares, is_heard));
    const auto is_ahead = [&](const Division::Share& share) {
      return !is_placed(share) || routes.links[share.replica]->AnsweredSince(ask.sent);
    };
    const bool lost = now >= ask.lost && std::ranges::all_of(shares, is_ahead);
    if (hedge && !lost && !lane_.TakeHedge()) return;

    const bool hurry = !first && round_.priority == Priority::kOrdinary;
    for (Division::Share& share : shares) {
      Ask& replacement = asks_.emplace_back(Ask{.parts = std::move(share.parts), .parent = &ask});
      ask.replacements.push_back(&replacement);
      if (is_placed(share))
        Send(replacement, routes.links[share.replica], hurry ? Priority::kUrgent : round_.priority, now);
    }
    if (first) lane_.EarnHedges(shares.size());
    GatewayMetrics& metrics = lane_.metrics();
    prometheus::Counter& later = hedge ? metrics.hedge_frames : metrics.failover_frames;
    (first ? metrics.first_frames : later)
        .Increment(static_cast<double>(std::ranges::count_if(shares, is_placed)));
  }

  void Send(Ask& ask, std::shared_ptr<ReplicaLink> link, Priority priority, Instant now) {
    ask.link = std::move(link);
    ask.pending = true;
    ask.sent = BootClock::now();
    // Work that waits behind other work has no usual latency.
    const Duration least =
        priority > Priority::kOrdinary ? (round_.give_up - round_.planned) / 4 : Duration();
    ask.overdue = ask.sent + std::max(least, ask.link->Patience(priority));
    ask.lost = ask.sent + (kPatiencesUntilLost * (ask.overdue - ask.sent));
    ask.link->Send({.header = {.kind = FrameKind::kScan,
                               .priority = priority,
                               .takedowns_or_floor = round_.takedown_version,
                               .time_us = static_cast<uint32_t>((round_.deadline - now) / microseconds(1)),
                               .name = lane_.NameOf(round_)},
                    .parts = ask.parts,
                    .payload = round_.request,
                    .storage = shared_from_this()},
                   [self = shared_from_this(), &ask](const Frame* reply) { self->OnReply(ask, reply); });
  }

  void OnReply(Ask& ask, const Frame* reply) {
    ask.pending = false;
    if (!round_.done) return;
    if (reply == nullptr || !WellFormed(reply->payload, round_.queries)) return Advance();
    cpu_us_ += reply->header.cpu_us;
    // An answer that comes second tells nothing of what the round waited for.
    if (ask.covered) return;
    ask.answer = *reply;
    ask.transit = BootClock::now() - ask.sent - microseconds(reply->header.time_us);
    ask.covered = true;
    for (Ask* above = ask.parent; above != nullptr && !above->covered; above = above->parent) {
      // From the end, where the last to be sent are.
      if (!std::all_of(above->replacements.rbegin(), above->replacements.rend(), std::mem_fn(&Ask::covered)))
        break;
      above->covered = true;
    }
    if (root_->covered || std::ranges::none_of(asks_, &Ask::pending)) Advance();
  }

  // Gathers the answers that count, and the shards that lack a part.
  static void Collect(Ask& ask, std::vector<Ask*>& answered, std::vector<uint32_t>& missing) {
    if (ask.answer) return answered.push_back(&ask);
    for (Ask* replacement : ask.replacements) Collect(*replacement, answered, missing);
    if (!ask.replacements.empty()) return;
    for (const Part& part : ask.parts) missing.push_back(part.shard);
  }

  // Ends the round, unless it is still worth waiting for a live replica. Load is never a reason for a
  // partial answer.
  bool Conclude(Instant now, bool last_chance) {
    std::vector<Ask*> answered;
    std::vector<uint32_t> missing;
    Collect(*root_, answered, missing);
    RoundResult result{.floor = missing.empty() ? 0 : lane_.FloorPast(round_.key.id)};
    if (result.floor != 0) {
      result.end = RoundResult::End::kRetired;
    } else if (std::ranges::any_of(missing, [&](uint32_t shard) { return HasLiveCopy(shard); })) {
      if (!last_chance) return false;
      result.end = RoundResult::End::kOverdue;
      if (!lane_.stalled()) result.queueing = now - round_.planned;
    } else {
      missing.insert(missing.end(), round_.skipped.begin(), round_.skipped.end());
      std::ranges::sort(missing);
      missing.erase(std::ranges::unique(missing).begin(), missing.end());
      round_.skipped = std::move(missing);
      // A reply's hits cannot be told apart by shard, so one that has a part of a missing shard is of no use.
      const auto is_missing = [&](const Part& part) {
        return std::ranges::binary_search(round_.skipped, part.shard);
      };
      if (std::ranges::any_of(answered,
                              [&](Ask* ask) { return std::ranges::any_of(ask->parts, is_missing); })) {
        Begin();
        return true;
      }
      Fill(answered, result);
    }
    result.cpu_us = cpu_us_;
    timer_.cancel();
    std::exchange(round_.done, nullptr)(std::move(result));
    return true;
  }

  bool HasLiveCopy(uint32_t shard) {
    const Lane::Routes& routes = lane_.RoutesFor(round_);
    return std::ranges::any_of(routes.division.copies(shard),
                               [&](size_t copy) { return !routes.links[copy]->gone(); });
  }

  void Fill(std::span<Ask* const> answered, RoundResult& result) {
    result.missing = round_.skipped;
    if (answered.empty()) return;
    std::vector<Duration> queued;
    Duration nearest = Duration::max();
    result.answers.reserve(answered.size());
    for (Ask* ask : answered) {
      queued.emplace_back(microseconds(ask->answer->header.queued_us));
      nearest = std::min(nearest, ask->transit);
      RoundResult::Answered& answer = result.answers.emplace_back(*std::move(ask->answer));
      for (const Part& part : ask->parts) {
        if (part.from == 0) answer.shards.push_back(part.shard);
      }
    }
    // Work is divided by speed, so load makes most replicas queue. Among many, one always has a hiccup,
    // which refusing requests would not mend.
    const auto usual = queued.begin() + (std::ssize(queued) * 3 / 4);
    std::ranges::nth_element(queued, usual);
    // What delays the way to every replica is a queue at this end.
    result.queueing = (began_ - round_.planned) + lane_.Congestion(nearest) + *usual;
  }

  Lane& lane_;
  Round round_;
  const uint64_t turn_ = lane_.NextTurn();
  const Instant began_ = BootClock::now();
  Timer timer_;
  std::deque<Ask> asks_;
  Ask* root_ = nullptr;
  Instant next_;  // when to advance
  uint64_t cpu_us_ = 0;
};

}  // namespace

void StartExchange(Lane& lane, Round round) {
  lane.FollowDirectory();
  std::make_shared<Exchange>(lane, std::move(round))->Begin();
}

}  // namespace genpin
