#include "roles/gateway/scatter/departures.h"

#include <algorithm>
#include <utility>

#include "io/net/wakeups.h"
#include "roles/gateway/scatter/exchange.h"

namespace genpin {
namespace {

// A group that takes much longer than the others has a slow request or has lost its core. If they leave
// without it, it needs frames of its own. So they wait for as long as frames are worth, and at least this.
constexpr Duration kLeastWait = std::chrono::milliseconds(1);

bool Alike(const Round& a, const Round& b) {
  return a.key == b.key && a.takedown_version == b.takedown_version &&
         a.takedown_subsets == b.takedown_subsets && a.takedown_check == b.takedown_check &&
         a.priority == b.priority && a.skipped == b.skipped && a.sections.MayJoin(b.sections) &&
         DeadlinesAgree(a.deadline, b.deadline, b.planned);
}

// Gives each round its part of every reply.
void HandOut(std::vector<Round>& rounds, size_t queries, RoundResult whole) {
  const net::WakeBurst burst;  // in case they are merged on this thread
  size_t first = 0;
  for (Round& round : rounds) {
    RoundResult part = whole;
    part.cpu_us = whole.cpu_us * round.queries / queries;
    for (size_t i = 0; i < whole.answers.size(); ++i) {
      part.answers[i].hits = TakeReply(whole.answers[i].hits, round.queries).value_or("");
      part.answers[i].sections = whole.answers[i].sections.Slice(first, round.queries);
    }
    first += round.queries;
    round.done(std::move(part));
  }
}

Round Join(std::vector<Round> rounds) {
  if (rounds.size() == 1) return std::move(rounds.front());
  Round whole = rounds.front();
  SectionsBuilder sections;
  sections.Join(whole.sections, 0);
  for (const Round& round : std::span(rounds).subspan(1)) {
    sections.Join(round.sections, whole.queries);
    whole.request += round.request;
    whole.queries += round.queries;
    whole.planned = std::max(whole.planned, round.planned);  // waiting on purpose is no sign of load
    whole.give_up = std::min(whole.give_up, round.give_up);
    whole.deadline = std::max(whole.deadline, round.deadline);
  }
  whole.sections = std::move(sections).Build();
  whole.done = [rounds = std::move(rounds), queries = whole.queries](RoundResult result) mutable {
    HandOut(rounds, queries, std::move(result));
  };
  return whole;
}

}  // namespace

void Departures::Add(Round round) {
  const std::shared_ptr<const BatchToken> batch = std::move(round.batch);
  const auto place = std::ranges::find_if(
      waiting_, [&](const auto& early) { return batch != nullptr && early->batch.lock() == batch; });
  const bool last = batch.use_count() <= 1;
  if (place != waiting_.end()) {
    (*place)->rounds.push_back(std::move(round));
    if (!last) return;
    const std::shared_ptr<WaitingRounds> early = std::move(*place);
    waiting_.erase(place);
    early->timer.cancel();
    return Depart(std::move(early->rounds));
  }
  Rounds rounds;
  rounds.push_back(std::move(round));
  if (last) return Depart(std::move(rounds));
  const auto early = std::make_shared<WaitingRounds>(batch, std::move(rounds),
                                                     Timer(lane_.io(), std::max(kLeastWait, batch->gap)));
  waiting_.push_back(early);
  early->timer.async_wait([this, early](const boost::system::error_code&) {
    if (std::erase(waiting_, early) > 0) Depart(std::move(early->rounds));
  });
}

void Departures::Depart(Rounds rounds) {
  lane_.FollowDirectory();
  while (!rounds.empty()) {
    Rounds alike;
    size_t queries = 0;
    for (Round& round : std::exchange(rounds, {})) {
      const bool joins =
          alike.empty() || (queries + round.queries <= kMostQueries / 4 && Alike(alike.front(), round));
      if (joins) queries += round.queries;
      (joins ? alike : rounds).push_back(std::move(round));
    }
    StartExchange(lane_, Join(std::move(alike)));
  }
}

}  // namespace genpin
