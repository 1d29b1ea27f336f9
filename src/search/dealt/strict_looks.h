// The looks and the sieve with the strict bars of bars.h and sieve.h, for second rounds and paging. Those
// bars depend on the rotated query, so each query takes its look by itself.
#pragma once

#include <span>

#include "search/dealt/crowds.h"
#include "search/scan/scan_stats.h"

namespace genpin {

// One thread's working memory. A pair's query is its number among the `crowds`.
class StrictLooks {
 public:
  // Both outlive this.
  StrictLooks(const Crowds& crowds, ScanStats& stats) : crowds_(crowds), stats_(stats) {}

  // What the look of the crowd's `i`th query is expected to take with its pairs, in reads of a line.
  static float Cost(const LaneTile& tile, const LookPlan& plan, const Crowd& crowd, size_t i);
  // Writes a pair for each item that passes the look of the crowd's `i`th query, and returns how many.
  size_t Take(const LaneTile& tile, const Bits& hidden, const LookPlan& plan, const Crowds::Placed& crowd,
              size_t i, Fetching& fetching, Pair* pairs);
  // Moves to the front the pairs that pass, and returns how many. Those of one query lie together.
  size_t Sift(const LaneTiles& tiles, size_t tile, std::span<Pair> pairs);

 private:
  // The sieve takes a query for another one in each list, since it needs another length there.
  uint16_t AddAsker(size_t query, float length);

  const Crowds& crowds_;
  ScanStats& stats_;
  Ahead ahead_;
  Sieve sieve_;
  std::vector<Pair> asked_;  // with askers for queries
  size_t askers_ = 0;
  ByQuery<uint16_t> queries_;
  ByQuery<const int8_t*> bytes_;
  ByQuery<float> alongs_{};
  ByQuery<float> acrosses_{};
  ByQuery<int32_t> starts_{};
  ByQuery<float> lengths_{};
};

}  // namespace genpin
