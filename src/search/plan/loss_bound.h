// The chance that a set of items, dealt at random into groups, loses many at once. docs/search-proof.md calls
// it B.
#pragma once

#include <array>
#include <cstdint>

#include "search/codes/chance.h"

namespace genpin {

// ChanceOf, by code.
inline const std::array<double, 256> kChances = [] {
  std::array<double, 256> chances{};
  for (ChanceCode code = 0; double& chance : chances) chance = ChanceOf(code++);
  return chances;
}();

// How many items have each ChanceCode.
using ChanceCounts = std::array<uint32_t, 256>;

// At worst, each group draws one uniform number, and an item is lost if a group drawn for it has one under
// its chance. If that loses S, the bound is the mean of max(0, S - a) / (fatal - a), for the best a. It is at
// least the chance of `fatal` losses, and never falls if an item is added or a chance grows.
double LossBound(const ChanceCounts& counts, uint32_t fatal, uint32_t groups);

// At least that, and close to it where `fatal` is some dozens. It takes a few microseconds.
double RoughLossBound(const ChanceCounts& counts, uint32_t fatal, uint32_t groups);

// Whether LossBound is at most `limit`. Where it is far below, or no worse than sets that this thread has
// passed, this is many times faster.
bool LossBoundWithin(const ChanceCounts& counts, uint32_t fatal, uint32_t groups, double limit);

}  // namespace genpin
