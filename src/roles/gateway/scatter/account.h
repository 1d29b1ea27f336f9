// What a gateway chooses and hedges by: the frames that a copy owes, and how long frames usually take.
// No I/O and no clock.
#pragma once

#include <algorithm>
#include <deque>
#include <span>

#include "base/clock.h"

namespace genpin {

// How long an ordinary frame may take before it is overdue. An estimate serves for many replicas, so a slow
// one cannot raise its own bar.
class Patience {
 public:
  // `queued` is the part of it that the replica puts down to its load.
  void Observe(Duration round_trip, Duration queued = {});
  // A frame that takes longer is slow.
  Duration operator*() const;
  // A frame that takes longer is worth a hedge. That is later while most frames queue, since no core is then
  // spare, and a hedge lengthens everybody's pass. It is also later where replicas are `pooled` on the same
  // cores.
  Duration BeforeHedge(bool pooled = false) const;

 private:
  Duration upper_quartile_ = std::chrono::milliseconds(3);
  Duration median_queued_{};
};

// One copy's dealings with one lane.
class Account {
 public:
  Account();

  // An ordinary frame, known by the time it was sent.
  void Owe(Instant sent) { owed_.push_back(sent); }
  // Replies come in the order of their frames, but for accidents. So this settles the earlier frames too, and
  // one lost reply is not held against the copy.
  void Settle(Instant sent, Instant now);
  void Forgive() { owed_.clear(); }
  // The age of the oldest frame that it owes.
  Duration Lag(Instant now) const { return owed_.empty() ? Duration() : now - owed_.front(); }
  // Whether a further frame would wait in a queue. One old frame alone may be a reply that was lost.
  bool Queues(Instant now, Duration patience) const { return owed_.size() > 1 && Lag(now) > patience; }

  // When the frame of that time is overdue, if it has `patience`. While the copy goes on answering the frames
  // before it, it is only busy, so each of those answers renews the patience, up to a limit.
  Instant OverdueUnlessBusy(Instant sent, Duration patience) const;
  // By how much its oldest frame is overdue in that sense.
  Duration Standstill(Instant now, Duration patience) const;

  // Of a reader of a divided set: how long its frame took, and the `usual` one of the same round.
  void Compare(Duration took, Duration usual);
  // The factor by which that has changed its part of the shards. It moves a little with each round, until the
  // readers take equally long.
  double Stretch() const;

  void SetCores(double cores) { cores_ = cores; }
  // Of those, the part that lies in the gateway's aperture.
  void SetShare(double share) { share_ = share; }
  void Observe(Duration round_trip, Duration patience);
  // Call at intervals. A copy that is passed over shows no latency, so its last must not count for ever.
  void Age();

  // Its recent latency as a share of the patience, or about a half if it has had no frames lately.
  double RelativeLatency() const;

  // Which of these copies takes the next frame. They take turns, in proportion to their cores, and less often
  // the slower they have been and the more they owe.
  static size_t NextInTurn(std::span<Account* const> copies);

  // Hedges add load, so a copy takes at most three for ten other frames. One that is cut among several copies
  // counts for each by its `part`.
  void EarnHedge(double frames = 1);
  bool CanTakeHedge() const { return hedges_ >= 1; }
  void TakeHedge(double part = 1) { hedges_ = std::max(0., hedges_ - part); }

  // A frame that one copy has dropped counts as a hedge for another that has lately dropped one too.
  void NoteDrop(Instant now) { dropped_ = now; }
  bool Full(Instant now) const;

 private:
  double Weight() const;

  std::deque<Instant> owed_;
  double cores_ = 1;
  double share_ = 1;
  double slowness_ = 0;  // the mean logarithm of its recent latencies, against a quick copy's
  double log_stretch_ = 0;
  Instant answered_;  // its latest ordinary frame
  double turn_;       // how many frames it is short of its share
  double hedges_;
  Instant dropped_ = Instant::min();
};

}  // namespace genpin
