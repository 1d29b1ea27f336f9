// Loads that only bring lines into the cache. Zen 3 drops a prefetch when too many others are under way, so
// a burst of those brings little. It never drops a load, and overlaps as many as it can.
// See journal/fetching-tiles.md.
#pragma once

#include <cstddef>

namespace genpin {

inline void Touch(const void* at) { asm volatile("" : : "r"(*static_cast<const char*>(at))); }

inline void Touch(const void* first, size_t bytes) {
#pragma GCC unroll 4
  for (size_t at = 0; at < bytes; at += 64) Touch(static_cast<const char*>(first) + at);
}

}  // namespace genpin
