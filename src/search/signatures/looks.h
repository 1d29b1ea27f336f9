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

  // Whether an item can have a cosine of at least `needed`.
  bool Possible(float needed) const { return needed <= 1 + slack_; }

  // The cheapest look that keeps such items.
  Look For(float needed) const {
    return looks_[static_cast<size_t>(
        std::min<float>(std::max(0.F, (needed - slack_) * kLevels), kLevels - 1))];
  }

 private:
  float slack_;
  std::array<Look, kLevels> looks_;
};

}  // namespace genpin
