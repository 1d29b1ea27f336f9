// A simulation of the looks and the sieve under a random rotation. It needs no data.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "search/codes/shapes.h"

namespace genpin {

struct LossDraws {
  // It counts as one more shape, whose bar is 255 less its cut.
  static constexpr size_t kSieve = kShapes.size();
  using ByBar = std::array<uint32_t, 256>;

  // The result does not depend on the number of threads.
  static LossDraws Draw(size_t dim, uint64_t draws, uint64_t seed);

  // The greatest chance at which so few losses have a probability over exp(-37), by Chernoff's bound.
  double UpperChance(double losses) const;

  size_t dim = 0;
  uint64_t draws = 0;
  // By shape, depth and bar: the draws in which any cosine from that depth's up to the one before could be
  // lost.
  std::vector<std::array<ByBar, kDepths>> lost{kSieve + 1};
};

}  // namespace genpin
