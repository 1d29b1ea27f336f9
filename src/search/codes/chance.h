// A chance as a byte, rounded up.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

namespace genpin {

// Eight codes halve a chance. So the lower code is the worse.
using ChanceCode = uint8_t;
// Of an item that met no loose test.
inline constexpr ChanceCode kNoChance = 255;

inline double ChanceOf(ChanceCode code) { return code == kNoChance ? 0 : std::exp2(-code / 8.); }
inline ChanceCode CodeOfChance(double chance) {
  return chance <= 0 ? kNoChance : static_cast<ChanceCode>(std::clamp(-8 * std::log2(chance), 0., 254.));
}

}  // namespace genpin
