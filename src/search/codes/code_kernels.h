// The inner loops over codes, for the best instruction set that this machine has.
#pragma once

#include <cstdint>
#include <span>

#include "search/codes/ahead.h"
#include "search/codes/look_plan.h"
#include "search/codes/rotation.h"
#include "search/codes/visits.h"

namespace genpin {

// Writes the key of each query i for which needs[i] * inverse_lengths[i] is under ends[i] as a level of
// `tile`, and returns how many. All arrays have room for kPadding more.
size_t KeysOf(std::span<const float> needs, const float* inverse_lengths, const int32_t* ends, Key tile,
              Key* keys);

// Where an axis lies among a tile's codes, in words.
using Pick = uint16_t;
inline constexpr size_t kAxisWords = sizeof(Codes) / sizeof(uint64_t);

// What a look reads of a query.
struct alignas(64) CodedQuery {
  // Where it is lowest, highest, second lowest, and so on.
  std::array<Pick, 2 * kLooks.back().ranks[0]> picks;
  std::array<CounterStarts, kLooks.size()> starts;
};

// What a look reads of a tile.
struct CodedTile {
  const Codes* codes = nullptr;
  const Bits* classes = nullptr;  // a byte for each 8 items
  const Bits* hidden = nullptr;
  Key key = 0;
  int usual_class = 0;
  // If not null, each query has a mask of its own here, in place of `hidden`.
  const Bits* own = nullptr;
  // Whether `classes` has a line for each query. Those may be negative, and the least passes every item.
  bool own_classes = false;
};

struct Passed {
  size_t pairs = 0;
  size_t lines = 0;  // that were read
};

// Writes a pair for each item that is not hidden and passes a visitor's look. `visitors` ascend, and are
// below kLevels. `pairs` has room for kTileItems a visitor.
Passed LookAtTile(const CodedTile& tile, const LookPlan& plan, std::span<const Key> visitors,
                  const CodedQuery* const* queries, Ahead& ahead, Pair* pairs);

}  // namespace genpin
