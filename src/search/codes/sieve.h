// The second test of a pair: the product of the query with all of the item's codes. Those are in the cache
// from the looks, so it reads no memory, and it spares most of the rows. docs/search-proof.md derives it.
#pragma once

#include <cstdint>
#include <span>

#include "search/codes/ahead.h"
#include "search/codes/rotation.h"
#include "search/codes/visits.h"

namespace genpin {

// An item's code vector, in parts along its residual and at right angles to it. Each is in units that depend
// on the dimension, and is rounded to the cautious side.
struct Fit {
  uint8_t along = 0;  // times the length of the tile's longest residual, over its own
  uint8_t across = 0;
};
Fit FitOf(size_t dim, const CodeSums& sums, double longest_over_own);

// Where an item of a tile has its Fit.
constexpr size_t SlotOf(size_t item) { return (item % 128 * 4) + (item / 128); }

// The sieve takes this many axes at a time. It may read the Codes of so many past a tile's last, to no
// effect.
inline constexpr size_t kPieceAxes = 64;

// With a coordinate of a random direction at right angles to an item, the chance of being under minus this is
// at most `chance`.
double SieveMargin(size_t rotated_dim, double chance);

// What the sieve needs of a query, besides its coordinates as bytes.
struct SieveTerms {
  float along = 0;
  float across = 0;
  int32_t start = 0;
};
// `bytes` are zero, and ByteWidth(axes) long.
SieveTerms PrepareForSieve(size_t dim, std::span<const double> coordinates, double margin, int8_t* bytes);

// Each is by query, and has room for kPadding more.
struct SieveQueries {
  size_t count;
  const int8_t* const* bytes;
  const float* alongs;
  const float* acrosses;
  const int32_t* starts;
  // The length that a mapped residual must have along the query. Those in pairs are positive.
  const float* lengths;
};

struct SievedTile {
  std::span<const Codes> codes;
  const Fit* fits;
  float radius;
};

// Keeps one tile's codes item by item.
class Sieve {
 public:
  // Moves to the front the pairs that pass, and returns how many. `pairs` have room for kPadding more.
  size_t Keep(const SievedTile& tile, const SieveQueries& queries, std::span<Pair> pairs, Ahead& ahead);

 private:
  hwy::AlignedVector<uint8_t> turned_;
  std::vector<Pair> slots_;
};

}  // namespace genpin
