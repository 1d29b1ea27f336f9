// Dense arithmetic, for the best instruction set that this machine has.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "hwy/aligned_allocator.h"
#include "search/math/floats.h"

namespace genpin {

// The right side of many products. T is float or double.
template <class T>
class PackedMatrix {
 public:
  // Columns lie in panels of this many, so that a panel stays in the cache while rows pass it.
  static constexpr size_t kPanel = 256 / sizeof(T);

  PackedMatrix() = default;
  // `matrix` is an Eigen expression.
  template <class Source>
  explicit PackedMatrix(const Source& matrix)
      : inner_(matrix.rows()),
        stride_((matrix.cols() + kPanel - 1) / kPanel * kPanel),
        values_(inner_ * stride_) {
    for (ptrdiff_t column = 0; column < matrix.cols(); ++column) {
      T* first = &values_[(column / kPanel * kPanel * inner_) + (column % kPanel)];
      for (ptrdiff_t row = 0; row < matrix.rows(); ++row) first[row * kPanel] = matrix(row, column);
    }
  }

  // The number of columns, rounded up to whole panels of zeros.
  size_t stride() const { return stride_; }

  T At(size_t row, size_t column) const {
    return values_[(((column / kPanel * inner_) + row) * kPanel) + (column % kPanel)];
  }

  // Sets `out` [rows, stride()] to `left` [rows, inner] times this.
  void Multiply(const T* left, size_t rows, T* out) const;

 private:
  size_t inner_ = 0;
  size_t stride_ = 0;
  hwy::AlignedVector<T> values_;
};

float Dot(const float* a, const float* b, size_t size);

// Sets out[i] to Dot(vectors[i], other, size), up to the order of the sum, which is the same for each.
void Dots(std::span<const float* const> vectors, const float* other, size_t size, float* out);

// Writes `vector` at length 1 to `unit`, which may be the same, and returns its length. Zero stays zero.
double Normalise(std::span<const float> vector, float* unit);

// The first i with the greatest values[i] + biases[i]. The size is a multiple of 16.
size_t BestWithBias(std::span<const float> values, const float* biases);

// Sorts as `value` does.
inline uint32_t OrderedBits(float value) {
  const auto bits = std::bit_cast<int32_t>(value);
  return static_cast<uint32_t>(bits ^ ((bits >> 31) | INT32_MIN));
}

// A vector is about a scale times its bytes.
struct Rounding {
  float error = 0;  // at least the length of the difference
  int32_t sum = 0;  // of the bytes
};

// The least scale at which no byte is further than `range` from 0.
float ByteScale(std::span<const float> values, int range = 127);
Rounding RoundToBytes(std::span<const float> vector, float scale, int8_t* bytes);

}  // namespace genpin
