// Which items have each value of one attribute.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/filter/attributes.h"
#include "search/filter/tiled/mask_program.h"
#include "search/filter/tiled/value_table.h"

namespace genpin {

// Thread-safe once all values are added.
class ValuePlaces {
 public:
  ValuePlaces(size_t distinct, size_t tiles);
  // At most `distinct` times. `places` ascend, and there is one at least.
  void Add(Value value, std::span<const uint32_t> places);
  void Finish();

  // Adds steps of that kind for the items that have one of `values`. They point into this.
  void Compile(std::span<const Value> values, MaskProgram::Step::Kind kind, MaskProgram& program) const;

 private:
  size_t tiles_;
  ValueTable table_;
  std::vector<uint32_t> places_;  // a common value has kCommon and the number of its masks
  std::vector<Bits> masks_;       // [common values, tiles]
};

// Adds that place to the mask of its tile.
inline void Mark(Bits& tile, size_t place) {
  tile.words[place % kTileItems / 64] |= uint64_t{1} << (place % 64);
}
inline void Unmark(Bits& tile, size_t place) {
  tile.words[place % kTileItems / 64] &= ~(uint64_t{1} << (place % 64));
}

}  // namespace genpin
