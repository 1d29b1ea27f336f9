// The limits of a request that both the gateway's ports and its tower apply.
#pragma once

#include <cstddef>

namespace genpin {

inline constexpr size_t kMaxRequestFeatures = 4096;

}  // namespace genpin
