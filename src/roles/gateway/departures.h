// Rounds are planned in small groups, on many threads. But a frame costs both ends about the same whatever it
// holds, so rounds that are alike wait a moment, and travel as one.
#pragma once

#include <vector>

#include "io/net/timer.h"
#include "roles/gateway/lane.h"

namespace genpin {

// Use only on the lane's thread.
class Departures {
 public:
  explicit Departures(Lane& lane) : lane_(lane), timer_(lane.io()) {}

  // After a lull it leaves at once.
  void Add(Round round);

 private:
  struct Convoy {
    std::vector<Round> rounds;
    size_t queries = 0;
    Instant opened;
  };

  void Depart();

  Lane& lane_;
  Timer timer_;
  std::vector<Convoy> waiting_;
  Instant next_;
};

}  // namespace genpin
