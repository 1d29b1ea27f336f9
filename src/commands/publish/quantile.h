#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

namespace genpin {

// `share` is under 1. It is 0 of no values.
inline double Quantile(std::vector<double> values, double share) {
  if (values.empty()) return 0;
  const auto at = values.begin() + static_cast<ptrdiff_t>(share * static_cast<double>(values.size()));
  std::ranges::nth_element(values, at);
  return *at;
}

}  // namespace genpin
