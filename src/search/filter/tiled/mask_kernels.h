// Loops over the masks of many tiles, for the best instruction set that this machine has. A set bit of
// `hidden` is an item that is not eligible. Each pointer has as many tiles as `hidden`.
#pragma once

#include <cstdint>
#include <span>

#include "search/codes/rotation.h"

namespace genpin {

void HideAll(const Bits* items, std::span<Bits> hidden);
// Hides the items of `among` that are not in `kept`.
void HideAllBut(const Bits* among, const Bits* kept, std::span<Bits> hidden);

// Each item's number, bit-sliced: for each tile, `digits` masks from the lowest binary digit up.
struct SlicedNumbers {
  const Bits* planes;
  int digits;
};
// Hides the items of `among` whose number is not in [first, end). Neither is above 2^digits.
void HideOutside(const Bits* among, SlicedNumbers numbers, uint64_t first, uint64_t end,
                 std::span<Bits> hidden);

// Writes how many items of each tile are not hidden, and returns their sum.
size_t CountShown(std::span<const Bits> hidden, uint16_t* counts);

}  // namespace genpin
