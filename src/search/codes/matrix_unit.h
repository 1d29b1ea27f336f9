// Sweeps on Intel's matrix unit (AMX), which multiplies 16 rows with 16 queries in one instruction.
#pragma once

#include <cstdint>
#include <span>

#include "search/codes/row_kernels.h"

namespace genpin {

inline constexpr size_t kMatrixSide = 16;

// Whether the processor has one, and Linux lets this process use it. The first call asks for that.
bool HasMatrixUnit();

// Only if it has. As Sweeper::Sweep, for up to Sweeper::kMostAtOnce `visitors`, whose bytes lie in `blocks`
// as [block, width / 4, kMatrixSide]. Returns the end of the pairs.
Pair* SweepOnMatrixUnit(const RowTest& test, const Bits& hidden, const int32_t* blocks,
                        std::span<const Key> visitors, Pair* kept);

}  // namespace genpin
