// One attribute by the places of its items, from which a condition's masks are made without reading any item.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "search/codes/rotation.h"
#include "search/filter/filter.h"
#include "search/filter/tiled/rough_ranges.h"
#include "search/filter/tiled/value_places.h"

namespace genpin {

// Immutable and thread-safe. A common value has a mask for each tile, and a rare one a list of its places.
// Numbers also have their rank among the distinct ones, bit-sliced, which answers any range exactly.
class ColumnIndex {
 public:
  // `places` is by item. It shares the values of a column that is compacted.
  ColumnIndex(const pb::Attribute& attribute, const Column& column, std::span<const uint32_t> places,
              size_t tiles);

  // Looks its long lists up for all tiles at once.
  void LookUp(const Condition& condition, FoundLists& found) const {
    by_value_->places.LookUp(condition.any_of, found);
    by_value_->places.LookUp(condition.none_of, found);
  }
  struct Manner {
    bool alone;  // No other index has any item of the column, so a step may hide those that this lacks.
    bool may_be_rough;
  };
  // Adds steps that hide the items which fail `condition`. They point into this.
  // Returns the blocks in which one of its items may pass.
  Blocks Compile(const Condition& condition, MaskProgram& program, Manner manner) const;

  // The same, but that it hides no item at these places. It copies only the masks of which items have a
  // value.
  ColumnIndex Without(std::span<const uint32_t> places) const;

  // What the item at a place had, and what it has now.
  struct Edit {
    uint32_t place;
    std::span<const Value> before;
    std::span<const Value> after;
  };
  // A copy with some bits turned, which costs a request no more than this does. Null unless the column has
  // few values, and all of these are common ones of it.
  std::optional<ColumnIndex> Edited(const pb::Attribute& attribute, std::span<const Edit> edits) const;

 private:
  void CompileRange(const Condition& condition, const Bits* items, MaskProgram& program,
                    bool may_be_rough) const;

  struct ByValue {
    std::span<const Value> values;  // distinct and ascending
    std::shared_ptr<const void> storage;
    ValuePlaces places;       // for lists
    std::vector<Bits> ranks;  // for ranges: [digits, stride]
    RoughRanges rough;
  };

  void SetRank(ByValue& by_value, uint32_t place, size_t rank) const;

  std::vector<Bits> present_;
  std::vector<Bits> absent_;      // empty if every item has a value
  std::vector<Bits> unreadable_;  // empty if no value is
  std::shared_ptr<const ByValue> by_value_;
  bool whole_ = true;  // or else `by_value_` has items that are not present
  uint8_t digits_ = 0;
  uint32_t stride_ = 0;
};

}  // namespace genpin
