#pragma once

#include <cmath>
#include <span>

namespace genpin {

inline bool AllFinite(std::span<const float> values) {
  // No early exit, so that the loop has no branch to mispredict.
  bool finite = true;
  for (const float value : values) finite &= std::isfinite(value);
  return finite;
}

}  // namespace genpin
