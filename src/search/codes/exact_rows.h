// The inner loops over rows as they were exported, which are all that a shard keeps of its vectors.
#pragma once

#include <cstdint>
#include <span>

#include "search/codes/row_kernels.h"
#include "search/format/items.h"

namespace genpin {

// The rows of one tile, as residuals from a centroid.
struct TileResiduals {
  const Items& all;
  const uint32_t* items;  // by place in the tile
  const Bits& hidden;     // places that are left out
  const float* centroid;
};

// How they fit into bytes.
TileRounding MeasureRounding(const TileResiduals& tile);
// Writes a row of ByteWidth for each place that is not hidden. `scale` is what that has given for these rows,
// or for more.
void RoundRows(const TileResiduals& tile, float scale, uint8_t* bytes);

// Bounds what float32 adds to the product of a unit query and a vector of that length, and to the sums that
// compare such products.
float ScoreError(size_t dim, float length);

struct PlacedPair {
  uint32_t place;
  uint32_t query;
};

struct ExactTest {
  const Items& all;
  const uint32_t* items;  // by place
  float error;            // the ScoreError of the longest
  // By query.
  const float* const* vectors;
  const float* thresholds;
};

// Writes the numbers of the pairs whose Score may reach their thresholds, and returns how many. `numbers` has
// room for kPadding more than all.
size_t TestExactRows(const ExactTest& test, std::span<const PlacedPair> pairs, uint32_t* numbers);

}  // namespace genpin
