#pragma once

#include <algorithm>
#include <cstddef>
#include <span>

namespace genpin {

// How much of an array of so many rows looks unwritten: its rows of zeros, or if rows are too short or too
// long to tell, its pages of zeros.
inline size_t BlankBytes(std::span<const std::byte> array, size_t rows) {
  constexpr size_t kShortestRow = 32;
  constexpr size_t kPage = 4096;
  const size_t row = array.size() / std::max<size_t>(rows, 1);
  const size_t unit = row < kShortestRow ? kPage : std::min(row, kPage);
  size_t blank = 0;
  for (; array.size() >= unit; array = array.subspan(unit))
    blank += unit * std::ranges::all_of(array.first(unit), [](std::byte one) { return one == std::byte{}; });
  return blank;
}

}  // namespace genpin
