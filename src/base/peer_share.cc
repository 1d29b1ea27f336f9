#include "base/peer_share.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numbers>
#include <numeric>
#include <ranges>
#include <utility>

namespace genpin {
namespace {

using Seconds = std::chrono::duration<double>;

// A peer that is 9% slower gets half as much. Much of a latency is there at any load.
constexpr double kSteepness = 8;
// Smaller differences lie in waking up and in the network, and no sharing would change them.
constexpr Duration kMargin = std::chrono::milliseconds(2);
// Replies count by the time between them, so that senders react alike at any rate.
constexpr Seconds kRemembered{1};
constexpr double kMostForOneReply = 0.1;
// A peer that gets no work shows no latency, so half of its last is forgotten in this time.
constexpr Seconds kHalfForgotten{5};
// These are logarithms. The slowest peer keeps a 600th of its share, by which it can show that it is well.
constexpr double kSlowestReply = 2.5, kSlowestPeer = 0.8;
// However quick or idle a peer is, all senders may see that at once.
constexpr double kMostFavour = 3;
constexpr int kLatenciesRemembered = 128;

size_t MostShunned(size_t peers) { return peers < 2 ? 0 : std::max<size_t>(1, peers / 3); }

}  // namespace

void UsualLatency::Observe(Duration took) {
  if (observed_ == 0) median_ = took;
  observed_ = std::min(observed_ + 1, kLatenciesRemembered);
  const Duration step = (median_ + kMargin) / observed_;
  median_ += std::clamp(took - median_, -step, step);
}

absl::InlinedVector<size_t, 16> NotMostBehind(std::span<const Duration> arrears) {
  absl::InlinedVector<size_t, 16> peers(arrears.size());
  std::iota(peers.begin(), peers.end(), 0);
  for (size_t left = MostShunned(peers.size()); left > 0; --left) {
    auto* const last = std::ranges::max_element(peers, {}, [&](size_t peer) { return arrears[peer]; });
    if (arrears[*last] <= Duration()) break;
    peers.erase(last);
  }
  return peers;
}

void PeerShare::Answered(Instant sent, Instant now, Duration usual) {
  Observe(std::min(std::log(Seconds(now - sent + kMargin) / (usual + kMargin)), kSlowestReply), sent, now);
}

void PeerShare::Refused(Instant sent, Instant now) { Observe(kSlowestReply, sent, now); }

// A reply that is late alone was held up on its way. So it does not count if a later one has overtaken it,
// and else as at most twice the next.
void PeerShare::Observe(double log_slowness, Instant sent, Instant now) {
  if (sent < oldest()) return;
  const double shown =
      std::min(std::exchange(last_log_slowness_, log_slowness), log_slowness + std::numbers::ln2);
  const double part =
      std::exchange(last_part_, std::min((now - last_reply_) / kRemembered, kMostForOneReply));
  Settle(sent, now);
  log_slowness_ = std::min(std::lerp(log_slowness_, shown, part), kSlowestPeer);
}

void PeerShare::Settle(Instant sent, Instant now) {
  log_slowness_ = LogSlowness(now);
  last_reply_ = now;
  while (oldest() <= sent) owed_.pop_front();
}

double PeerShare::LogSlowness(Instant now) const {
  return log_slowness_ * std::exp2((last_reply_ - now) / kHalfForgotten);
}

double PeerShare::Slowness(Instant now) const { return std::exp(LogSlowness(now)); }

PeerShare::Weights PeerShare::Shares(std::span<PeerShare* const> peers, Instant now) {
  Weights shares;
  for (const PeerShare* peer : peers) shares.push_back(std::exp(-kSteepness * peer->LogSlowness(now)));
  Weights ranked = shares;
  auto* const bar = ranked.begin() + MostShunned(peers.size());
  std::ranges::nth_element(ranked, bar);
  for (size_t i = 0; i < peers.size(); ++i)
    shares[i] = peers[i]->capacity_ * std::min(shares[i] / *bar, kMostFavour);
  return shares;
}

size_t PeerShare::Next(std::span<PeerShare* const> peers, Instant now) {
  Weights weights = Shares(peers, now);
  const double owed_by_share =
      std::transform_reduce(peers.begin(), peers.end(), 0., std::plus(), std::mem_fn(&PeerShare::owed)) /
      std::reduce(weights.begin(), weights.end());
  // What it owes counts against what its share would explain. Else a peer that is shunned would seem idle.
  for (size_t i = 0; i < peers.size(); ++i) {
    const double room = (1 + (owed_by_share * weights[i])) / static_cast<double>(1 + peers[i]->owed());
    weights[i] *= std::min(room * room * room, kMostFavour);
  }
  // Each nears its turn at the pace of its weight.
  const auto wait = [&](size_t i) { return (1 - peers[i]->turn_) / weights[i]; };
  const size_t next = std::ranges::min(std::views::iota(size_t{0}, peers.size()), {}, wait);
  const double waited = wait(next);
  for (size_t i = 0; i < peers.size(); ++i) peers[i]->turn_ += waited * weights[i];
  peers[next]->turn_ = 0;
  return next;
}

}  // namespace genpin
