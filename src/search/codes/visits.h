// A visit of a query to a tile, packed into a number so that many are planned and sorted at once.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "search/codes/looks.h"

namespace genpin {

// The logarithm of a length in fine steps, above the number of a query. A query's key is for the length that
// a mapped residual must have along it, and a tile's for its longest. Their difference is then a cosine's.
using Key = int32_t;
inline constexpr int kQueryBits = 10;
inline constexpr int kLevelBits = kQueryBits + 5;
inline constexpr int kStepsPerE = kLevelsPerE << (kLevelBits - kQueryBits);
// Beyond the logarithm of any float32.
inline constexpr Key kMostSteps = 100 * kStepsPerE;

constexpr uint32_t QueryOf(Key key) { return key & ((1 << kQueryBits) - 1); }

// Rounded up by a whole step, which is far more than float32 can add to a query's key.
inline Key TileKey(double longest) {
  const double steps = std::ceil(std::log(longest) * kStepsPerE) + 1;
  return (static_cast<Key>(std::max<double>(-kMostSteps, std::min<double>(kMostSteps, steps)))
          << kQueryBits) -
         (kLevels << kLevelBits);
}

// The level that the tile's longest item must be at, or above, to reach the query's threshold.
constexpr int LevelOf(Key query, Key tile) { return (query - tile) >> kLevelBits; }

// A query, and an item of a tile.
struct Pair {
  uint16_t item;
  uint16_t query;
};
// Kernels may overwrite this many past the end of an array of pairs, or of numbers by query.
inline constexpr size_t kPadding = 16;

}  // namespace genpin
