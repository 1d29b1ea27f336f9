// Which items have each value of one attribute.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "search/filter/attributes.h"
#include "search/filter/tiled/mask_program.h"

namespace genpin {

// Every shard looks up every listed value, in a table that has left the cache since its last pass. So one
// line has a value together with its first places. Thread-safe once all values are added.
class ValuePlaces {
 public:
  ValuePlaces(size_t distinct, size_t tiles);
  // At most `distinct` times. `places` ascend, and there is one at least.
  void Add(Value value, std::span<const uint32_t> places);
  void Finish();

  // Adds steps of that kind for the items that have one of `values`. They point into this.
  void Compile(std::span<const Value> values, MaskProgram::Step::Kind kind, MaskProgram& program) const;

 private:
  // If the first is less, they bound a part of `places_`. Or else they are the complements of a value's only
  // places, so that zeros stand for none.
  struct Where {
    uint32_t first;
    uint32_t second;
  };
  // A value that finds its line full goes to the next.
  struct alignas(64) Line {
    std::array<Value, 4> values{};
    std::array<uint64_t, 4> wheres{};
  };

  size_t LineOf(Value value) const;
  Where Find(Value value, size_t line) const;

  size_t tiles_;
  uint64_t seed_;  // uploaders choose values, and could else make them collide
  std::vector<Line> lines_;
  std::vector<uint32_t> places_;  // a common value has kCommon and the number of its masks
  std::vector<Bits> masks_;       // [common values, tiles]
};

// Adds that place to the mask of its tile.
inline void Mark(Bits& tile, size_t place) {
  tile.words[place % kTileItems / 64] |= uint64_t{1} << (place % 64);
}

}  // namespace genpin
