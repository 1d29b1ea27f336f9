// The limits of a request that both the gateway's ports and its request path apply.
#pragma once

#include <cstddef>

namespace genpin {

inline constexpr size_t kMaxRequestFeatures = 4096;
inline constexpr size_t kMaxRequestConditions = 256;  // at any depth, with those of its sources
inline constexpr int kMaxRequestSources = 8;
inline constexpr int kMaxRequestBoosts = 4;  // and as many again in each source
// That a request searches with. It may bring so many for each of a few training runs.
inline constexpr size_t kMaxRequestVectors = 16;
inline constexpr size_t kMaxQueryVectors = 4 * kMaxRequestVectors;

}  // namespace genpin
