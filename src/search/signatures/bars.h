// How many disagreements a look must forgive. docs/search.md derives this.
#pragma once

#include <array>
#include <cstdint>

#include "search/signatures/hyperplanes.h"

namespace genpin {

// The lengths that a look may have, in steps.
inline constexpr std::array<uint8_t, 10> kLookSteps{1, 2, 3, 4, 5, 6, 8, 10, 12, 16};
static_assert(kLookSteps.back() == kMostSteps);

// Level l stands for the cosines from l / kLevels up.
inline constexpr size_t kLevels = 256;

// The chance that any look would lose a given item. By Markov's inequality, over a twentieth of any set of
// items is then lost with a chance under 20 times this: 9e-7. The rest of 1e-6 is for numerical error.
inline constexpr double kGuaranteedMissChance = 4.5e-8;

// For each look and level, the least bar that an item at that level exceeds with at most a given chance.
// It does not rise with the level. It depends on neither the items, the query nor the dimension.
class Bars {
 public:
  // `miss_chance` is shared among the looks. Takes some tens of milliseconds on the first call for a chance.
  static const Bars& For(double miss_chance);

  size_t at(size_t look, size_t level) const { return bars_[look][level]; }

 private:
  explicit Bars(double miss_chance);

  std::array<std::array<uint16_t, kLevels>, kLookSteps.size()> bars_{};
};

}  // namespace genpin
