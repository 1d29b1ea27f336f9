// For one attribute of single numbers, a bound on each tile's values. A filter's `min` rules out the tiles
// under it without any mask. An index has its newest items in tiles of their own, so that is most of them for
// a request that wants only those.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/filter/attributes.h"

namespace genpin {

// No item has a value above its tile's peak. Peaks only rise, so they may be too high.
class TilePeaks {
 public:
  explicit TilePeaks(size_t tiles)
      : tiles_(tiles, INT64_MIN), blocks_((tiles + kBlock - 1) / kBlock, INT64_MIN) {}

  // `places` has one for each item of `values`.
  void Raise(const Column& values, std::span<const uint32_t> places);

  // The first tile from `tile` on that may have a value of `min` or more, or else `end`.
  size_t Next(Value min, size_t tile, size_t end) const;

 private:
  static constexpr size_t kBlock = 16;

  std::vector<Value> tiles_;
  std::vector<Value> blocks_;  // the highest of each kBlock tiles
};

}  // namespace genpin
