// Which items have each value of one attribute.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/filter/packed_numbers.h"
#include "search/filter/sorted_values.h"
#include "search/filter/tiled/mask_program.h"

namespace genpin {

// Immutable and thread-safe. A common value has a mask for each tile, and a rare one a list of its places.
class ValuePlaces {
 public:
  // An item's place, and the rank of one of its values.
  static uint64_t Entry(uint64_t rank, uint32_t place) { return (rank << 32U) | place; }

  ValuePlaces() = default;
  // Each of `values` is in one of `entries` at least, which may come in any order.
  ValuePlaces(SortedValues values, std::vector<uint64_t> entries, size_t tiles);

  // Adds steps of that kind for the items that have one of `values`. They point into this.
  void Compile(std::span<const Value> values, MaskProgram::Step::Kind kind, MaskProgram& program) const;

 private:
  // Some of `places_`.
  struct List {
    uint32_t first;
    uint32_t end;
  };

  uint32_t end_place() const { return tiles_ * kTileItems; }
  // Writes the lists of those that any item has, and returns how many.
  size_t Find(std::span<const Value> values, List* lists) const;
  List Within(List list, uint32_t first_place, uint32_t end_place) const;

  size_t tiles_ = 0;
  SortedValues values_;
  PackedNumbers starts_;  // of each value's list, by rank, and the end of the last
  // Each list ascends. That of a common value has only end_place() plus the number of its masks.
  PackedNumbers places_;
  std::vector<Bits> masks_;  // [common values, tiles]
};

// Adds that place to the mask of its tile.
inline void Mark(Bits& tile, size_t place) {
  tile.words[place % kTileItems / 64] |= uint64_t{1} << (place % 64);
}
inline void Unmark(Bits& tile, size_t place) {
  tile.words[place % kTileItems / 64] &= ~(uint64_t{1} << (place % 64));
}

}  // namespace genpin
