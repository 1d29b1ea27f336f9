// How work is shared among peers that can all do it: a set's copies, or a client's gateways. Each gets less
// the slower it has lately been and the more it owes, so that they come to take about equally long.
// No I/O and no clock. journal/choosing-by-latency.md has the reasons and the rivals.
#pragma once

#include <cstddef>
#include <deque>
#include <span>

#include "absl/container/inlined_vector.h"
#include "base/clock.h"

namespace genpin {

// The recent median of all peers' latencies.
class UsualLatency {
 public:
  void Observe(Duration took);
  Duration operator*() const { return median_; }

 private:
  Duration median_{};
  int observed_ = 0;  // up to those that it remembers
};

// The numbers of the peers to choose from, given how long each one's oldest work is overdue. Those that are
// most behind are left out, but no more than a third: the rest would be swamped, and fall behind in turn.
absl::InlinedVector<size_t, 16> NotMostBehind(std::span<const Duration> arrears);

// What one sender knows of one peer. A piece of work is known by the time it was sent.
class PeerShare {
 public:
  using Weights = absl::InlinedVector<double, 16>;

  PeerShare() = default;
  // `turn` lies between 0 and 1. Senders must differ in it, or all would send to the same peer at once.
  explicit PeerShare(double turn) : turn_(turn) {}

  // Its share of the work while all are equally quick. It is above 0.
  void SetCapacity(double capacity) { capacity_ = capacity; }

  void Owe(Instant sent) { owed_.push_back(sent); }
  // Replies come in order, but for accidents. So these three settle all earlier work too, and one reply that
  // is lost or held up is not held against the peer.
  void Answered(Instant sent, Instant now, Duration usual);
  // It had no room. That counts as slow, or it would seem the quickest.
  void Refused(Instant sent, Instant now);
  // For a reply that says nothing of its speed.
  void Settle(Instant sent, Instant now);
  // Forgets what it owes, `but` for so many of the latest pieces.
  void Forgive(size_t but = 0) {
    while (owed_.size() > but) owed_.pop_front();
  }

  size_t owed() const { return owed_.size(); }
  // Of the work that it owes; Instant::max() if there is none.
  Instant oldest() const { return owed_.empty() ? Instant::max() : owed_.front(); }
  Duration Lag(Instant now) const { return owed_.empty() ? Duration() : now - owed_.front(); }
  Instant last_reply() const { return last_reply_; }
  // Its recent latency, as a multiple of the usual one.
  double Slowness(Instant now) const;

  // The shares of one or more peers, by capacity and recent latency. They change slowly, and do not add up
  // to 1.
  static Weights Shares(std::span<PeerShare* const> peers, Instant now);
  // Which of the peers takes the next piece. They take turns by their shares, and by what they owe just now.
  static size_t Next(std::span<PeerShare* const> peers, Instant now);

 private:
  void Observe(double log_slowness, Instant sent, Instant now);
  double LogSlowness(Instant now) const;

  std::deque<Instant> owed_;
  double capacity_ = 1;
  double log_slowness_ = 0;  // a mean over time, as of the last reply
  Instant last_reply_;
  double last_log_slowness_ = 0, last_part_ = 0;  // of that reply, which counts once the next is known
  double turn_ = 0;                               // at 1, it is next
};

}  // namespace genpin
