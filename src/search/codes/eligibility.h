// Which items a query may get, told a tile at a time.
#pragma once

#include <cstddef>
#include <span>
#include <utility>
#include <vector>

#include "search/codes/rotation.h"

namespace genpin {

// An Eligibility belongs to the shard or the sample that made it, since it goes by the places of their items.
// Padding is never eligible. It is immutable and thread-safe.
//
// A scan joins it with each query's filter, in filter/tiled/pass_masks.h.
class Eligibility {
 public:
  Eligibility() = default;
  explicit Eligibility(std::vector<Bits> hidden_by_tile) : hidden_(std::move(hidden_by_tile)) {}

  bool operator==(const Eligibility&) const = default;

  // A set bit is an item that is not eligible.
  std::span<const Bits> hidden() const { return hidden_; }
  const Bits& HiddenIn(size_t tile) const { return hidden_[tile]; }
  bool HidesAllOf(size_t tile) const {
    uint64_t all = UINT64_MAX;
    for (const uint64_t word : hidden_[tile].words) all &= word;
    return all == UINT64_MAX;
  }
  bool Admits(size_t tile, size_t item) const {
    return ((hidden_[tile].words[item / 64] >> (item % 64)) & 1U) == 0;
  }

 private:
  std::vector<Bits> hidden_;
};

}  // namespace genpin
