#pragma once

#include <cstdint>
#include <span>

#include "search/signatures/row_kernels.h"
#include "search/signatures/tiles.h"

namespace genpin {

// What the kernels need of a query of length 1.
struct PreparedQuery {
  PreparedQuery() = default;
  // `bytes` [ByteWidth(dim)] are zero, and aligned to 64. They get the rounded query.
  PreparedQuery(std::span<const float> unit, const Picks& picks, int8_t* bytes)
      : rounding(RoundToBytes(unit, bytes, RowKernelsHere().query_range)),
        inverse_length(picks.inverse_length) {
    std::ranges::transform(picks.planes, columns.begin(), OffsetOf);
  }

  // What MultiplyPairs gives for a row of zeros.
  int32_t product_bias() const { return Tiles::kRowBias * rounding.sum; }

  alignas(64) std::array<ColumnOffset, kMostSteps * kStepPlanes> columns;
  Rounding rounding;
  float inverse_length = 0;
};

}  // namespace genpin
