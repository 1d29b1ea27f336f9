// One attribute by the places of its items, from which a condition's masks are made without reading any item.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/codes/rotation.h"
#include "search/filter/filter.h"
#include "search/filter/tiled/value_places.h"

namespace genpin {

// Immutable and thread-safe. A common value has a mask for each tile, and a rare one a list of its places.
// Numbers also have their rank among the distinct ones, bit-sliced, which answers any range exactly.
class ColumnIndex {
 public:
  // `places` is by item.
  ColumnIndex(const pb::Attribute& attribute, const Column& column, std::span<const uint32_t> places,
              size_t tiles);

  // Adds steps that hide the items which fail `condition`. They point into this.
  void Compile(const Condition& condition, MaskProgram& program) const;

 private:
  std::vector<Bits> present_;
  std::vector<Bits> absent_;      // empty if every item has a value
  std::vector<Bits> unreadable_;  // empty if no value is
  ValuePlaces places_{0, 0};      // for lists
  std::vector<Value> values_;     // for ranges; distinct and ascending
  uint8_t digits_ = 0;
  uint32_t stride_ = 0;
  std::vector<Bits> ranks_;  // [digits, stride]
};

}  // namespace genpin
