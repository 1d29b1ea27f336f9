// Which items have each value of one attribute.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/filter/packed_numbers.h"
#include "search/filter/sorted_values.h"
#include "search/filter/tiled/found_lists.h"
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

  // Says whether the item at `place` has the value of that rank. False, and no change, unless it is a common
  // value. Call only on a copy that nobody reads yet.
  bool Set(size_t rank, uint32_t place, bool has);

  // So that Compile need not look them up, for any program that has `found`.
  void LookUp(std::span<const Value> values, FoundLists& found) const;
  // Adds steps of that kind for the items that have one of `values`. They point into this.
  // Returns the blocks that may have such an item.
  Blocks Compile(std::span<const Value> values, MaskProgram::Step::Kind kind, MaskProgram& program) const;

 private:
  using List = FoundList::Span;
  class Marker;

  uint32_t end_place() const { return tiles_ * kTileItems; }
  bool IsCommon(List list) const { return places_[list.first] >= end_place(); }
  // Hands out the places of the items that have one of `values`, in any order. It gives the lists of common
  // values, and long ones, as they are.
  void Find(std::span<const Value> values, absl::FunctionRef<void(std::span<const uint32_t>)> on_places,
            absl::FunctionRef<void(List)> on_list) const;
  // Writes one for each value. It is empty if no item has the value.
  void FindLists(std::span<const Value> values, List* lists) const;
  List Within(List list, uint32_t first_place, uint32_t end_place) const;
  void AddList(List list, Marker& marker) const;

  uint64_t serial_ = 0;
  size_t tiles_ = 0;
  SortedValues values_;
  PackedNumbers starts_;  // of each value's list, by rank, and of an empty one after the last, and its end
  // Each list ascends. That of a common value counts as long, and has only end_place() plus the number of its
  // masks.
  PackedNumbers places_;
  std::vector<Bits> masks_;        // [common values, tiles]
  std::vector<TileSet> occupied_;  // by common value: the tiles that have it, or have had it
};

// Adds that place to the mask of its tile.
inline void Mark(Bits& tile, size_t place) {
  tile.words[place % kTileItems / 64] |= uint64_t{1} << (place % 64);
}
inline void Unmark(Bits& tile, size_t place) {
  tile.words[place % kTileItems / 64] &= ~(uint64_t{1} << (place % 64));
}

}  // namespace genpin
