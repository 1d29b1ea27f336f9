// A frame costs both ends about the same whatever it holds, so a gateway trades some waiting for fewer of
// them. journal/wide-rows.md has the figures.
#pragma once

#include <cstddef>

#include "base/clock.h"

namespace genpin {

struct BatchCosts {
  size_t frames = 1;        // of a round
  size_t lanes = 1;         // of the gateway
  size_t cores = 1;         // likewise
  double pooled_cores = 0;  // that all replicas share, if they do
  Duration patience{};      // of a frame
};

// The least time from one batch to the next.
Duration GapBetweenBatches(const BatchCosts& costs);

}  // namespace genpin
