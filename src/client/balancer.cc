#include "client/balancer.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "absl/container/inlined_vector.h"

namespace genpin {
namespace {

constexpr Duration kShortestAvoidance = std::chrono::milliseconds(500);
constexpr Duration kLongestAvoidance = std::chrono::seconds(8);
constexpr Duration kReasonsKept = std::chrono::seconds(30);
// About the time in which a gateway answers what it has admitted.
constexpr Duration kFullFor = std::chrono::milliseconds(20);
// A request that gave a gateway less than this to answer says nothing of the gateway.
constexpr Duration kShortestSilence = std::chrono::milliseconds(25);
// A gateway that takes so many times the usual gets next to no sends, and a probe this often.
constexpr double kFarSlower = 1.5;
constexpr Duration kSlowProbePeriod = std::chrono::milliseconds(250);
// First responses include the connecting, and the growth of windows.
constexpr Duration kWarmingUp = std::chrono::seconds(1);
// A send is overdue after twice the usual latency and this.
constexpr Duration kOverdueMargin = std::chrono::milliseconds(2);

}  // namespace

size_t Balancer::Add(Kind kind) {
  const size_t index =
      std::ranges::find(gateways_, Gateway::State::kFree, &Gateway::state) - gateways_.begin();
  if (index == gateways_.size()) gateways_.emplace_back();
  gateways_[index] = {.kind = kind};
  return index;
}

bool Balancer::Remove(size_t index) {
  Gateway& gateway = gateways_[index];
  gateway.state = gateway.unanswered == 0 ? Gateway::State::kFree : Gateway::State::kLeaving;
  return gateway.unanswered == 0;
}

void Balancer::Sent(size_t index, Instant now) {
  Gateway& gateway = gateways_[index];
  if (gateway.unanswered++ == 0 || now > gateway.last_sent) gateway.share.Owe(gateway.last_sent = now);
}

Balancer::Gateway& Balancer::EndRequest(size_t index) {
  Gateway& gateway = gateways_[index];
  // Sends that end with no response are never settled.
  gateway.share.Forgive(/*but=*/--gateway.unanswered);
  return gateway;
}

void Balancer::Took(size_t index, Instant sent, Instant now) {
  Gateway& gateway = gateways_[index];
  usual_.Observe(now - sent);
  if (!gateway.first_response) gateway.first_response = now;
  now < *gateway.first_response + kWarmingUp ? gateway.share.Settle(sent, now)
                                             : gateway.share.Answered(sent, now, *usual_);
}

size_t Balancer::Choose(std::span<const size_t> tried, Instant now, int reason) {
  const auto rank = [&](size_t index) {
    const Gateway& gateway = gateways_[index];
    const bool failed = now < gateway.avoid_until || gateway.avoid_for > Duration::zero();
    const bool hopeless = gateway.kind == Kind::kReserve ? gateway.silent : gateway.kind == Kind::kBehindName;
    const bool full = now < gateway.full_until;
    const auto unmet = gateway.last_unmet.find(reason);
    const Instant last_unmet = unmet == gateway.last_unmet.end() ? Instant::min() : unmet->second;
    // A caller who can act on a reason should not wait out a silent gateway for it.
    const bool in_vain = failed && (hopeless || (reason != 0 && gateway.silent));
    return std::tuple(!gateway.listed(), in_vain, std::ranges::count(tried, index), failed,
                      gateway.kind == Kind::kReserve, std::max(last_unmet, now - kReasonsKept), full);
  };
  const auto all = std::views::iota(size_t{0}, gateways_.size());
  const auto lowest = rank(std::ranges::min(all, {}, rank));
  absl::InlinedVector<size_t, 16> best;
  absl::InlinedVector<Duration, 16> arrears;
  for (const size_t index : all) {
    if (rank(index) != lowest) continue;
    best.push_back(index);
    arrears.push_back(gateways_[index].share.Lag(now) - (2 * *usual_) - kOverdueMargin);
  }
  const auto fit = NotMostBehind(arrears);
  absl::InlinedVector<PeerShare*, 16> shares;
  for (const size_t number : fit) shares.push_back(&gateways_[best[number]].share);
  return best[fit[PeerShare::Next(shares, now)]];
}

std::optional<size_t> Balancer::ToProbe(Instant now) const {
  for (size_t index = 0; index < gateways_.size(); ++index) {
    const Gateway& gateway = gateways_[index];
    const bool due = gateway.avoid_for > Duration::zero() ? now >= gateway.avoid_until
                                                          : now >= gateway.last_sent + kSlowProbePeriod &&
                                                                gateway.share.Slowness(now) > kFarSlower;
    if (gateway.listed() && due && gateway.unanswered == 0) return index;
  }
  return std::nullopt;
}

void Balancer::Answered(size_t index, Instant now) {
  Gateway& gateway = EndRequest(index);
  gateway.last_answer = now;
  gateway.avoid_for = {};
}

// It refuses at once, so it would otherwise seem the least busy, and draw everyone's requests.
void Balancer::Full(size_t index, Instant now) {
  Answered(index, now);
  gateways_[index].full_until = now + kFullFor;
}

void Balancer::Failed(size_t index, Instant now) {
  Gateway& gateway = EndRequest(index);
  gateway.silent = false;
  // One fault fails many requests, and counts once.
  if (now < gateway.avoid_until) return;
  gateway.avoid_for = std::clamp(2 * gateway.avoid_for, kShortestAvoidance, kLongestAvoidance);
  gateway.avoid_until = now + gateway.avoid_for;
}

void Balancer::TimedOut(size_t index, Instant sent, Instant now) {
  // Avoiding a gateway that is merely slow would overload the others in turn.
  Gateway& gateway = gateways_[index];
  if (now - sent > *usual_) gateway.share.Answered(sent, now, *usual_);  // It takes at least that long.
  if (gateway.last_answer < sent) {
    if (gateway.silent_since <= gateway.last_answer) gateway.silent_since = sent;
    if (now - gateway.silent_since >= kShortestSilence) {
      Failed(index, now);
      gateway.silent = true;
      return;
    }
  }
  EndRequest(index);
}

}  // namespace genpin
