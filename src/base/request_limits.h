// The limits of a request that both the gateway's ports and its request path apply.
#pragma once

#include <cstddef>

namespace genpin {

inline constexpr size_t kMaxRequestFeatures = 4096;
inline constexpr size_t kMaxRequestConditions = 64;

}  // namespace genpin
