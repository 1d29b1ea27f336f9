// How the live audit judges answers, and what it does about them.
#pragma once

#include <cstdint>
#include <span>

#include "base/clock.h"
#include "search/index/search_batch.h"

namespace genpin {

// The share of `exact` that `served` holds. Items that tie with the last one stand in for each other.
double AuditRecall(std::span<const int64_t> served, const Answer& exact);

struct RecallSummary {
  double mean = 1;
  double worst = 1;
};

// Effort rises at once when recall nears the floor, and comes down a level after each calm spell.
class BoostPolicy {
 public:
  int Next(int boost, const RecallSummary& recall, Instant now);

 private:
  Instant calm_since_;
};

}  // namespace genpin
