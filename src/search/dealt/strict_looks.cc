#include "search/dealt/strict_looks.h"

#include <algorithm>

namespace genpin {

std::span<const Pair> StrictLooks::Take(const LaneTile& tile, const Bits& hidden, const LookPlan& plan,
                                        const CodedQuery& query, std::span<const uint8_t, kWindow> window,
                                        Fetching& fetching, uint64_t& lines) {
  int deepest = 0;
  int usual = 0;
  for (const LaneTile::Part& part : tile.parts()) {
    deepest = std::max(deepest, window[part.slot] - part.least_class);
    usual = std::max(usual, window[part.slot] - part.lag);
  }
  // The kernel takes each lane's class below the deepest.
  alignas(Bits) std::array<uint8_t, kTileLanes> classes = tile.classes;
  for (const LaneTile::Part part : tile.parts()) {
    const auto below =
        static_cast<uint8_t>(std::min(kClasses, deepest - window[part.slot] + part.least_class));
    const auto shift = static_cast<uint8_t>(below - part.least_class);
#pragma GCC unroll 1
    for (size_t lane = 0; lane < kTileLanes; ++lane)
      classes[lane] += tile.slots[lane] == part.slot ? shift : 0;
  }
  for (uint8_t& own : classes) own = std::min<uint8_t>(own, kClasses - 1);
  // From the last depth on, a window's bytes may have been cut off.
  const int level = deepest < kDepths - 1 ? kLevels - deepest : -kLevels;
  const auto lanes = std::bit_cast<Bits>(classes);
  const CodedTile coded{tile.codes(), &lanes, &hidden, 0, std::min(kLevelsBelow, deepest - usual)};
  const CodedQuery* const only = &query;
  ahead_.stream = fetching.stream;
  const Passed passed =
      LookAtTile(coded, plan, std::array{level * (1 << kLevelBits)}, &only, ahead_, pairs_.data());
  fetching.stream = ahead_.stream;
  lines += passed.lines;
  return std::span(pairs_).first(passed.pairs);
}

}  // namespace genpin
