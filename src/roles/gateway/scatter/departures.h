// The groups of a batch are planned on several threads. Their rounds meet again here, and travel as one.
#pragma once

#include <memory>
#include <vector>

#include "io/net/timer.h"
#include "roles/gateway/scatter/lane.h"

namespace genpin {

// Use only on the lane's thread.
class Departures {
 public:
  explicit Departures(Lane& lane) : lane_(lane) {}

  // It leaves once the rest of its batch is here, or has been waited for long enough.
  void Add(Round round);

 private:
  using Rounds = std::vector<Round>;
  struct WaitingRounds {
    std::weak_ptr<const BatchToken> batch;
    Rounds rounds;
    Timer timer;
  };

  void Depart(Rounds rounds);

  Lane& lane_;
  std::vector<std::shared_ptr<WaitingRounds>> waiting_;
};

}  // namespace genpin
