#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "base/clock.h"

namespace genpin {

// Chooses the gateway with the fewest unanswered requests among those that have not failed, or have answered
// since. It never gives up on a gateway: when all have failed, it still chooses one. Not thread-safe.
class Balancer {
 public:
  explicit Balancer(size_t gateways) : gateways_(gateways) {}

  // `tried` must leave at least one gateway.
  size_t Choose(std::span<const size_t> tried, Instant now);

  // A gateway that failed, and is due to be tested. It may still be silent, so no caller should wait for it.
  std::optional<size_t> ToProbe(Instant now) const;

  void Sent(size_t gateway) { ++gateways_[gateway].unanswered; }
  // Each Sent is followed by one of these four.
  void Answered(size_t gateway, Instant now);
  void Full(size_t gateway, Instant now);
  void Failed(size_t gateway, Instant now);
  void TimedOut(size_t gateway, Instant sent, Instant now);

 private:
  struct Gateway {
    size_t unanswered = 0;
    Instant last_answer;
    Instant full_until;
    Instant avoid_until;
    Duration avoid_for{};  // zero once it has answered
  };

  std::vector<Gateway> gateways_;
  size_t turn_ = 0;  // breaks ties
};

}  // namespace genpin
