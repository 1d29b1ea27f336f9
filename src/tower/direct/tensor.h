#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <type_traits>
#include <utility>

#include "absl/container/inlined_vector.h"
#include "hwy/aligned_allocator.h"

namespace genpin::direct {

using Shape = absl::InlinedVector<int64_t, 5>;

// Never empty.
struct Tensor {
  // Booleans and narrower integers are held as int64. Only a table, which is looked up, holds float16 or
  // int8.
  enum Kind : uint8_t { kFloat, kInt, kHalf, kByte };

  template <class T>
  std::span<const T> values() const {
    return {static_cast<const T*>(data), size};
  }
  int64_t rank() const { return std::ssize(shape); }

  Kind kind = kFloat;
  Shape shape;
  size_t size = 0;
  const void* data = nullptr;

  // Floats that were looked up are copied only if an operator needs that. Until then `data` has a pointer to
  // each row, in a table of this kind and width.
  struct InTable {
    Kind kind;
    size_t width;
  };
  std::optional<InTable> in_table;
};

// Memory for tensors that all end at once.
class Scratch {
 public:
  explicit Scratch(size_t bytes)
      : memory_(hwy::AllocateAligned<std::byte>(bytes)), bytes_(memory_ ? bytes : 0) {}

  // Gives `tensor` that shape, and returns its values to be filled in. Null if they are none, or do not fit.
  template <class T>
  T* Make(Tensor& tensor, Shape shape) {
    size_t size = 1;
    for (const int64_t length : shape) {
      if (length <= 0 || __builtin_mul_overflow(size, length, &size)) return nullptr;
    }
    if (size > (bytes_ - used_) / sizeof(T)) return nullptr;
    auto* const values = reinterpret_cast<T*>(memory_.get() + used_);
    used_ += hwy::RoundUpTo(size * sizeof(T), kLine);
    tensor = {std::is_same_v<T, float> ? Tensor::kFloat : Tensor::kInt, std::move(shape), size, values};
    return values;
  }

  void Clear() { used_ = 0; }

 private:
  static constexpr size_t kLine = 64;

  hwy::AlignedFreeUniquePtr<std::byte[]> memory_;
  size_t bytes_;  // a multiple of kLine
  size_t used_ = 0;
};

}  // namespace genpin::direct
