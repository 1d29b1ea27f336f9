#include "roles/gateway/departures.h"

#include <algorithm>
#include <utility>

#include "roles/gateway/exchange.h"

namespace genpin {
namespace {

using std::chrono::microseconds;

// Departures lie this far apart for each frame that they take, so a lane sends about 4,000 frames a second.
constexpr Duration kGapForEachFrame = microseconds(250);
constexpr Duration kLongestGap = std::chrono::milliseconds(6);

bool Alike(const Round& a, const Round& b) {
  return a.key == b.key && a.takedown_version == b.takedown_version && a.priority == b.priority &&
         a.skipped == b.skipped && DeadlinesAgree(a.deadline, b.deadline, b.planned);
}

// Gives each round its part of every reply.
void HandOut(std::vector<Round>& rounds, size_t queries, RoundResult whole) {
  for (Round& round : rounds) {
    RoundResult part = whole;
    part.cpu_us = whole.cpu_us * round.queries / queries;
    for (size_t i = 0; i < whole.answers.size(); ++i)
      part.answers[i].hits = TakeReply(whole.answers[i].hits, round.queries).value_or("");
    round.done(std::move(part));
  }
}

Round Join(std::vector<Round> rounds) {
  Round whole = rounds.front();
  for (const Round& round : std::span(rounds).subspan(1)) {
    whole.request += round.request;
    whole.queries += round.queries;
    whole.give_up = std::min(whole.give_up, round.give_up);
    whole.deadline = std::max(whole.deadline, round.deadline);
  }
  whole.done = [rounds = std::move(rounds), queries = whole.queries](RoundResult result) mutable {
    HandOut(rounds, queries, std::move(result));
  };
  return whole;
}

}  // namespace

void Departures::Add(Round round) {
  const Instant now = BootClock::now();
  const bool first = waiting_.empty();
  auto convoy = std::ranges::find_if(waiting_, [&](const Convoy& open) {
    return open.queries + round.queries <= kMostQueries / 4 && Alike(open.rounds.front(), round);
  });
  if (convoy == waiting_.end()) convoy = waiting_.insert(convoy, {.opened = now});
  convoy->queries += round.queries;
  convoy->rounds.push_back(std::move(round));
  if (!first) return;
  if (now >= next_) return Depart();
  timer_.expires_at(next_);
  timer_.async_wait([this](const boost::system::error_code& cancelled) {
    if (!cancelled) Depart();
  });
}

void Departures::Depart() {
  const Instant now = BootClock::now();
  lane_.FollowDirectory();
  size_t frames = 1;
  for (Convoy& convoy : std::exchange(waiting_, {})) {
    Round whole = Join(std::move(convoy.rounds));
    // Waiting on purpose is no sign of load.
    whole.planned += std::max(Duration(), next_ - convoy.opened);
    frames = std::max(frames, lane_.RoutesFor(whole).width());
    StartExchange(lane_, std::move(whole));
  }
  next_ = now + std::min<Duration>(kLongestGap, kGapForEachFrame * frames);
}

}  // namespace genpin
