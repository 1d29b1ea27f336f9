// The inner loops over signatures, for the best instruction set that this machine has. All give the same
// bits.
#pragma once

#include <cstdint>
#include <span>

#include "search/signatures/looks.h"

namespace genpin {

// Sets that word of one column for each 64 of `products`: a bit for each that is positive.
void StoreSigns(std::span<const float> products, size_t word, Bits* columns);

// Writes a key for each value that, times `side`, exceeds `least` >= 0, and returns how many. Keys sort as
// those products do, and leave the value's index when divided by kHyperplanes.
inline constexpr size_t kKeysPadding = 8;
size_t KeysAbove(std::span<const double> values, double side, double least, uint64_t* keys);

// Where a hyperplane's column lies in a tile, in words.
using ColumnOffset = uint16_t;
constexpr ColumnOffset OffsetOf(uint16_t plane) {
  return plane % kHyperplanes * (sizeof(Bits) / sizeof(uint64_t));
}

// One query's look at one tile.
struct Visit {
  const ColumnOffset* columns = nullptr;  // of its picks
  uint32_t query = 0;
  Look look;
};

// A query, and the place of an item.
struct Pair {
  uint32_t query = 0;
  uint32_t place = 0;
};

inline constexpr size_t kMostVisits = 64;

// Lines to bring into the cache meanwhile.
struct Ahead {
  const Bits* first = nullptr;
  size_t for_each_visit = 0;
};

// Writes a pair for each item that is not `hidden` and passes a look, and returns how many. Takes up to
// kMostVisits. `passed` has room for kTileItems a visit.
size_t LookAtTile(const Bits* columns, const Bits& hidden, uint32_t first_place,
                  std::span<const Visit> visits, Ahead ahead, Pair* passed);

}  // namespace genpin
