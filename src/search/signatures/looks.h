// Which look to take. Any choice keeps the guarantee, so this may guess at the data.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "genpin/internal/index.pb.h"
#include "search/signatures/bars.h"

namespace genpin {

struct Look {
  static constexpr size_t kHighestBar = 127;

  uint8_t steps = 0;  // with none, every item passes
  uint8_t bar = 0;    // the most disagreements of an item that passes
};

// The settings' cosine spread, or a usual one.
float CosineSpread(const pb::SearchSettings& settings, size_t dim);

class Looks {
 public:
  // `row_cost` is the time that an item takes after passing, in reads of a column.
  Looks(const Bars& bars, size_t dim, float cosine_spread, float row_cost);

  // No item has a greater cosine, even with rounding.
  float most_possible() const { return 1 + slack_; }

  // The cheapest look that keeps the items with a cosine of at least `needed`.
  Look For(float needed) const { return looks_[Level(needed)]; }
  // What that is expected to take, with its rows, in reads of a column. It does not rise with `needed`.
  float Cost(float needed) const { return costs_[Level(needed)]; }

 private:
  size_t Level(float needed) const {
    return static_cast<size_t>(std::min<float>(std::max(0.F, (needed - slack_) * kLevels), kLevels - 1));
  }

  float slack_;
  std::array<Look, kLevels> looks_;
  std::array<float, kLevels> costs_{};
};

}  // namespace genpin
