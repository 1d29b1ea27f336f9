// The looks and the sieve with the strict bars of bars.h and sieve.h, for second rounds, paging and long
// seen lists.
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

  // Writes a pair for each item that passes the look of one of the crowd's `visitors`, and returns how many.
  // Those that had better sweep the tile are added to `swept`. `hidden` counts unless the crowd has masks.
  size_t Take(const LaneTile& tile, const Bits& hidden, const StrictRules& rules, const Crowds::Placed& crowd,
              std::span<const uint8_t> visitors, Fetching& fetching, Pair* pairs, std::vector<Key>& swept);
  // Moves to the front the pairs that pass, and returns how many.
  size_t Sift(const LaneTiles& tiles, size_t tile, std::span<Pair> pairs);

 private:
  const Crowds& crowds_;
  ScanStats& stats_;
  Ahead ahead_;
  Sieve sieve_;
  std::array<Bits, kCrowd> classes_;
  // The sieve takes each pair for a query of its own, since the length that is needed differs by list.
  ByQuery<Pair> asked_;
  ByQuery<uint16_t> queries_;
  ByQuery<const int8_t*> bytes_;
  ByQuery<float> alongs_{};
  ByQuery<float> acrosses_{};
  ByQuery<int32_t> starts_{};
  ByQuery<float> lengths_{};
};

}  // namespace genpin
