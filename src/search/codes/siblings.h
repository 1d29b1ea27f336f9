// A request with several vectors travels as one query for each, in a row. Those are siblings. An item's score
// is its highest, in a common unit: that of the longest vector's direction.
#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <limits>

#include "search/codes/messages.h"

namespace genpin {

// The first sibling's entry in SectionId::kSiblings is one of these, and then each one's scale as float32.
// Its entry in SectionId::kSelection holds for all of them.
enum class SiblingHits : uint8_t {
  // Each keeps only the items that it scores highest, and of equal scores the first does. So an item comes
  // once, with its right score, or not at all.
  kHighest,
  // Each keeps all of its hits. The `value` of one that a sibling scores higher is an Outscored.
  kAll,
};

struct Outscored {
  static Outscored Of(const Hit& hit) { return std::bit_cast<Outscored>(hit.value); }

  float score;  // in the common unit
  uint32_t vector;
};

// A scale is a vector's length as a share of the longest's.
inline float ToCommonUnit(float own, float scale) { return own == kNoThreshold ? own : (own * scale) + 0.F; }

// Rounded down, so that whatever reaches `common` reaches this.
inline float ToOwnUnit(float common, float scale) {
  constexpr double kHighest = std::numeric_limits<float>::max();
  if (scale == 0) return common > 0 ? static_cast<float>(kHighest) : kNoThreshold;
  const double own = double{std::nextafter(common, kNoThreshold)} / scale;
  return std::nextafter(static_cast<float>(std::clamp(own, -kHighest, kHighest)), kNoThreshold);
}

}  // namespace genpin
