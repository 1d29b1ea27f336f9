// Products of queries and rows at 8 bits, for the best instruction set that this machine has.
//
// A pair's margin is its product plus a start, which depends on the query and the tile. The item can reach
// the query's threshold only if that is not negative.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/codes/ahead.h"
#include "search/codes/rotation.h"
#include "search/codes/visits.h"

namespace genpin {

// What differs between processors. It changes cost and rounding, and never which items are found.
struct RowKernels {
  int query_range;    // a query's bytes are within this of 0
  size_t block_size;  // of a block of queries
  float sweep_cost;   // of 64 bytes of every row of a tile, for one query of a block, in reads of a line
};
RowKernels RowKernelsHere();

// A row's bytes are stored plus this.
inline constexpr int kRowBias = 128;

// A tile's residuals are about `scale` times their rows.
struct TileRounding {
  float scale = 0;
  float error = 0;    // the greatest length of a difference
  float longest = 0;  // as rounded
};

// Each array is by query.
struct QueryRoundings {
  const float* inverse_scales;
  const float* errors;  // the length of the difference
  const int32_t* sums;  // of the bytes
  float slack;          // the share of the worst rounding that is allowed for
};

// The share that is three standard deviations, where rounding errors do not line up.
inline float LikelySlack(size_t dim) { return std::min(1.F, 3 / std::sqrt(static_cast<float>(dim))); }

// For queries of length 1, whose product with a residual must reach their `needs`.
void FindStarts(std::span<const float> needs, const QueryRoundings& queries, const TileRounding& tile,
                int32_t* starts);

struct RowTest {
  const uint8_t* rows;  // [kTileItems, width]
  size_t width;
  // By query.
  const int8_t* const* queries;
  const int32_t* starts;
};

// Moves to the front the pairs whose margin is not negative, and returns how many. `margins` gets those, or
// is null.
size_t TestPairs(const RowTest& test, std::span<Pair> pairs, Ahead& ahead, int32_t* margins);

// Tests whole tiles, with queries side by side, a block to a vector.
class Sweeper {
 public:
  static constexpr size_t kMostAtOnce = 144;  // queries

  // Call when the numbers of the queries change their meaning.
  void Forget() { held_.clear(); }

  // Takes up to kMostAtOnce of `visitors` from `first`, which is a multiple of that. Writes a pair for each
  // item that is not `hidden` and whose margin is not negative, and returns how many.
  size_t Sweep(const RowTest& test, const Bits& hidden, std::span<const Key> visitors, size_t first,
               Pair* kept);

 private:
  std::vector<uint32_t> held_;  // each lane's query. The next tile mostly has the same.
  hwy::AlignedVector<int32_t> blocks_;
};

}  // namespace genpin
