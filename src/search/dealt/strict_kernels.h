// What strict looks need to know of a tile, for a whole crowd at once.
#pragma once

#include <span>

#include "search/dealt/kernels.h"

namespace genpin {

// What each of some looks is expected to cost at a tile.
struct LookCosts {
  static constexpr size_t kLookCount = 8;
  static constexpr int kEachPair = 32;  // which sets the unit
  static constexpr int kDepthsInAStep = kDepths / 16;

  // For the pairs of one lane, by its depth in steps.
  alignas(16) std::array<std::array<uint8_t, 16>, kLookCount> lanes{};
  alignas(16) std::array<uint16_t, kLookCount> lines{};
};

// A visitor's cheapest look. These sort by cost.
using Choice = int32_t;
constexpr int CostOf(Choice choice) { return choice >> kQueryBits; }
constexpr size_t LookOf(Choice choice) { return CostOf(choice) % LookCosts::kLookCount; }

void ChooseLooks(const LaneTile& tile, const Crowd& crowd, const LookCosts& costs,
                 std::span<const uint8_t> visitors, Choice* choices);

// For the query of each visitor, sets the line of CodedTile::classes, for a tile's key of 0. Their levels
// are positive.
void FindClasses(const LaneTile& tile, const Crowd& crowd, std::span<const Key> visitors, Bits* classes);

}  // namespace genpin
