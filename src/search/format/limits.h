// The sizes that an index can hold, and those that it is made of.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace genpin {

inline constexpr size_t kMaxDim = 8192;
// Format 2 allowed this, and products of so many bytes just fit 32 bits.
inline constexpr size_t kMaxStoredDim = 65536;
// Rows are numbered in 32 bits.
inline constexpr size_t kMaxItems = UINT32_MAX;
// The square of an item's length fits a float.
inline constexpr double kMaxLength = 1.8446e19;

// A scan looks at this many items at once: one bit of each fills a cache line.
inline constexpr size_t kTileItems = 512;
// The most items of a run, which is the unit that is dealt to shards and to threads.
inline constexpr size_t kRunItems = 8 * kTileItems;

// Vectors are padded with zeros to this dimension, and rotated.
constexpr size_t RotatedDim(size_t dim) { return std::max<size_t>(128, (dim + 31) / 32 * 32); }
// Along this many of the axes, an item then has a code of 2 bits.
inline constexpr size_t kMostAxes = 1024;
constexpr size_t CodeAxes(size_t dim) { return std::min(RotatedDim(dim), kMostAxes); }

// Of a vector at 8 bits, in whole cache lines.
constexpr size_t ByteWidth(size_t dim) { return (dim + 63) / 64 * 64; }

// Gateways estimate thresholds from a random sample of the catalog. A larger one would cost them more
// than its better thresholds save.
constexpr size_t SampleSize(size_t items) { return std::min<size_t>((items + 15) / 16, 1'280'000); }

}  // namespace genpin
