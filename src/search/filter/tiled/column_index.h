// One attribute by the places of its items, from which a condition's masks are made without reading any item.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/codes/rotation.h"
#include "search/filter/filter.h"
#include "search/filter/sorted_values.h"
#include "search/filter/tiled/mask_program.h"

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
  void CompileRange(const Condition& condition, MaskProgram& program) const;
  // Adds steps of that kind for the items that have one of `values`.
  void CompileList(std::span<const Value> values, MaskProgram::Step::Kind kind, MaskProgram& program) const;

  size_t tiles_;
  std::vector<Bits> present_;
  std::vector<Bits> absent_;  // empty if every item has a value
  SortedValues values_;
  // By rank, where each value's items begin in places_. A common value has kCommon and its number there.
  std::vector<uint32_t> starts_;
  std::vector<uint32_t> places_;  // ascending for each value
  std::vector<Bits> masks_;       // [common values, tiles]
  uint8_t digits_ = 0;
  std::vector<Bits> ranks_;  // [tiles, digits]
};

}  // namespace genpin
