// The sizes that an index can hold.
#pragma once

#include <cstddef>
#include <cstdint>

namespace genpin {

// A build keeps [dim, dim] matrices and decomposes them, in time that grows with the cube of this.
inline constexpr size_t kMaxDim = 2048;
// Rows are numbered in 32 bits.
inline constexpr size_t kMaxItems = UINT32_MAX;

}  // namespace genpin
