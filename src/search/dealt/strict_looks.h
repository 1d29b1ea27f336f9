// Looks with the strict bars of bars.h, for second rounds and paging. Those bars depend on the rotated query,
// so each query takes its look by itself.
#pragma once

#include <span>

#include "search/dealt/kernels.h"

namespace genpin {

// One thread's working memory.
class StrictLooks {
 public:
  // The items that pass, until the next call. `window` is the query's, as in Crowd.
  std::span<const Pair> Take(const LaneTile& tile, const Bits& hidden, const LookPlan& plan,
                             const CodedQuery& query, std::span<const uint8_t, kWindow> window,
                             Fetching& fetching, uint64_t& lines);

 private:
  Ahead ahead_;
  std::array<Pair, kTileItems + kPadding> pairs_;
};

}  // namespace genpin
