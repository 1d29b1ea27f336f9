// The loops that take most of a small tower's time, for the best instruction set that this machine has.
#pragma once

#include <cstdint>
#include <span>

#include "hwy/base.h"

namespace genpin::direct {

// Sets `out` to `row` times `matrix`, which is [row.size(), out.size()].
void MultiplyRow(std::span<const float> row, const float* matrix, std::span<float> out);

// The same, for a matrix whose rows lie apart, and have values of type T.
template <class T>
void MultiplyRow(std::span<const float> row, const T* const* matrix_rows, std::span<float> out);

// Both read as many as `out` has room for.
void Widen(const hwy::float16_t* values, std::span<float> out);
void Widen(const int8_t* values, std::span<float> out);

}  // namespace genpin::direct
