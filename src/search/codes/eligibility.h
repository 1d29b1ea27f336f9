// Which items a query may get, told a tile at a time.
#pragma once

#include <cstddef>
#include <utility>
#include <vector>

#include "search/codes/rotation.h"

namespace genpin {

// An Eligibility belongs to the shard or the sample that made it, since it goes by the places of their items.
// Padding is never eligible. It is immutable and thread-safe.
//
// Queries with different eligibilities share a scan. The scan passes over the items that all of them hide,
// and tests each query's own before it scores an item. No look or bar depends on an eligibility, so any may
// be given without harm to the chance that an item is lost.
class Eligibility {
 public:
  Eligibility() = default;
  explicit Eligibility(std::vector<Bits> hidden_by_tile) : hidden_(std::move(hidden_by_tile)) {}

  bool operator==(const Eligibility&) const = default;

  // A set bit is an item that is not eligible.
  const Bits& HiddenIn(size_t tile) const { return hidden_[tile]; }
  bool Admits(size_t tile, size_t item) const {
    return ((hidden_[tile].words[item / 64] >> (item % 64)) & 1U) == 0;
  }

 private:
  std::vector<Bits> hidden_;
};

}  // namespace genpin
