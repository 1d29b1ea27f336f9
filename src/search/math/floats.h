// Numbers as training exported them, which take half the memory if they are float16.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <type_traits>
#include <vector>

#include "absl/log/check.h"

namespace genpin {

enum class Precision : uint8_t { kFloat32, kFloat16 };
constexpr size_t BytesOf(Precision precision) { return precision == Precision::kFloat16 ? 2 : 4; }

// A view of such numbers, like a span. Every function gives what it would give for their float32 values.
class Floats {
 public:
  Floats() = default;
  template <class Values>
    requires std::is_convertible_v<const Values&, std::span<const float>>
  Floats(const Values& values)  // NOLINT(google-explicit-constructor): as a span converts
      : Floats(std::as_bytes(std::span<const float>(values)), Precision::kFloat32) {}
  Floats(std::span<const std::byte> bytes, Precision precision)
      : data_(bytes.data()), size_(bytes.size() / BytesOf(precision)), precision_(precision) {}

  size_t size() const { return size_; }
  Precision precision() const { return precision_; }
  std::span<const std::byte> bytes() const { return {data_, size_ * BytesOf(precision_)}; }
  Floats subspan(size_t first, size_t count) const {
    Floats part = *this;
    part.data_ += first * BytesOf(precision_);
    part.size_ = count;
    return part;
  }

  // Only if they are float32.
  std::span<const float> float32() const {
    CHECK(precision_ == Precision::kFloat32);
    return {reinterpret_cast<const float*>(data_), size_};
  }
  void CopyTo(float* out) const;
  std::vector<float> Copy() const;
  // As float32, which lie in `room` unless they were that already.
  std::span<const float> In(std::vector<float>& room) const;

 private:
  const std::byte* data_ = nullptr;
  size_t size_ = 0;
  Precision precision_ = Precision::kFloat32;
};

// The narrowest that holds all of them exactly.
Precision PrecisionOf(std::span<const float> values);
// Writes them at a precision that holds them.
void Narrow(std::span<const float> values, Precision precision, std::byte* out);

// The product of a query and a row, summed in float64. So it errs by a rounding of the result, where Dot errs
// by one of |query| |row|.
float Score(const float* query, Floats row);
inline float Score(const float* a, const float* b, size_t size) { return Score(a, std::span(b, size)); }

}  // namespace genpin
