// Rounds a tile's rows, as they were exported, to bytes.
#pragma once

#include <cstdint>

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
// Writes a row of ByteWidth for each place that is not hidden. `scale` is what that has given.
void RoundRows(const TileResiduals& tile, float scale, uint8_t* bytes);

// Bounds what float32 adds to the product of a unit query and a vector of that length, and to the sums that
// compare such products.
float ScoreError(size_t dim, float length);

}  // namespace genpin
