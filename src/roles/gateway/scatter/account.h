// What a gateway chooses and hedges by: the frames that a copy owes, and how long frames usually take.
// No I/O and no clock.
#pragma once

#include "base/peer_share.h"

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

// How many frames a lane may hedge in one set. A hedge helps while most copies are quick, and only adds load
// while most are late. So replies that come in time earn hedges, and late ones forfeit them.
// journal/hedge-storms.md has what happens otherwise.
class HedgeBudget {
 public:
  HedgeBudget();

  // Each Sent is followed by Replied or Failed. `worth` is less than 1 if a hedge costs more than a frame.
  void Sent() { ++in_flight_; }
  void Replied(bool in_time, double worth = 1);
  void Failed() { --in_flight_; }

  bool Allows() const { return saved_ >= 1; }
  void Spend();

 private:
  double saved_;
  int in_flight_ = 0;
};

// One copy's dealings with one lane. Its share goes by ordinary frames alone.
class Account : public PeerShare {
 public:
  Account();

  // Whether a further frame would wait in a queue. One old frame alone may be a reply that was lost.
  bool Queues(Instant now, Duration patience) const { return owed() > 1 && Lag(now) > patience; }

  // When the frame of that time is overdue, if it has `patience`. While the copy goes on answering the frames
  // before it, it is only busy, so each of those answers renews the patience, up to a limit.
  Instant OverdueUnlessBusy(Instant sent, Duration patience) const;
  // By how much its oldest frame is overdue in that sense.
  Duration Standstill(Instant now, Duration patience) const;

  // A frame that one copy has dropped counts as a hedge for another that has lately dropped one too.
  void NoteDrop(Instant now) { dropped_ = now; }
  bool Full(Instant now) const;

 private:
  Instant dropped_ = Instant::min();
};

}  // namespace genpin
