#include "search/math/ranking.h"

#include <bit>

#include "hwy/contrib/sort/vqsort.h"

namespace genpin {

void Ranking::SortRoughly() {
  const auto size = static_cast<uint32_t>(keys_.size());
  places_.resize(size);
  close_.clear();
  if (size == 0) return;
  // The library's functions are not vectorised.
  uint32_t least = UINT32_MAX;
  uint32_t most = 0;
  for (const uint32_t key : keys_) {
    least = std::min(least, key);
    most = std::max(most, key);
  }
  const int place_bits = std::bit_width(size);
  const int dropped = std::max(0, place_bits - std::countl_zero(most - least));
  for (uint32_t i = 0; i < size; ++i) places_[i] = ((keys_[i] - least) >> dropped << place_bits) | i;
  hwy::VQSort(places_.data(), size, hwy::SortAscending());
  for (uint32_t first = 0, end = 1; first < size; first = end++) {
    while (end < size && (places_[end] ^ places_[first]) >> place_bits == 0) ++end;
    if (end - first > 1) close_.emplace_back(&places_[first], end - first);
  }
  for (uint32_t& place : places_) place &= (1U << place_bits) - 1;
}

}  // namespace genpin
