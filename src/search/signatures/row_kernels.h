// Products of queries and rows at 8 bits, for the best instruction set that this machine has.
#pragma once

#include <cstdint>
#include <span>

#include "search/signatures/kernels.h"

namespace genpin {

// What differs between processors. It changes cost and rounding, and never which items are found.
struct RowKernels {
  int query_range;    // a query's bytes are within this of 0
  size_t block_size;  // of a block of queries
  float sweep_cost;   // of 64 bytes of every row of a tile, for one query of a block, in reads of a column
};
RowKernels RowKernelsHere();

// For each pair, the product of its row, `width` unsigned bytes, and its query's signed ones. `pairs` and
// `products` have room for kPairsPadding more, and those pairs are overwritten.
inline constexpr size_t kPairsPadding = 16;
void MultiplyPairs(const uint8_t* rows, const int8_t* const* queries, size_t width, std::span<Pair> pairs,
                   int32_t* products);

// An item may reach a query's threshold if (product - bias + slack) * its row's scale >= least.
struct RowBound {
  int32_t bias = 0;
  float slack = 0;
  float least = 0;
};

// Queries side by side, a block to a vector, for sweeping whole tiles.
class QueryBlocks {
 public:
  static constexpr size_t kMostAtOnce = 48;  // queries

  void Clear(size_t width);
  void Add(uint32_t query, const int8_t* bytes, const RowBound& bound);
  size_t size() const { return size_; }

  // Writes a pair for each item of the tile that is not `hidden` and meets a query's bound, and returns how
  // many. Takes the blocks that hold `count` queries from `first`, which starts a block.
  size_t Sweep(size_t first, size_t count, const uint8_t* rows, const float* scales, const Bits& hidden,
               uint32_t first_place, Pair* kept) const;

 private:
  size_t width_ = 0;
  size_t size_ = 0;
  hwy::AlignedVector<int32_t> blocks_;
};

}  // namespace genpin
