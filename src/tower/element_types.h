#pragma once

#include <onnxruntime_cxx_api.h>

#include <algorithm>
#include <cstdint>
#include <span>
#include <type_traits>

namespace genpin {

// Calls `visit` with a zero of the C++ type for `type`. False if that is not a number or a boolean.
template <typename Visit>
bool WithElementType(ONNXTensorElementDataType type, Visit visit) {
  const auto one_of = [&]<typename... T>(T... zero) {
    return ((Ort::TypeToTensorType<T>::type == type && (visit(zero), true)) || ...);
  };
  return one_of(int64_t{}, float{}, int32_t{}, int16_t{}, int8_t{}, uint64_t{}, uint32_t{}, uint16_t{},
                uint8_t{}, bool{}, double{}, Ort::Float16_t{}, Ort::BFloat16_t{});
}

inline bool IsNumeric(ONNXTensorElementDataType type) {
  return WithElementType(type, [](auto) {});
}

inline bool IsFloat(ONNXTensorElementDataType type) {
  bool is_float = false;
  WithElementType(type, [&]<typename T>(T) { is_float = !std::is_integral_v<T>; });
  return is_float;
}

// The 16-bit floats convert only to and from float.
template <typename To, typename From>
To Convert(From value) {
  using Via = std::conditional_t<std::is_class_v<To> || std::is_class_v<From>, float, To>;
  return To(static_cast<Via>(value));
}

template <typename From, typename To>
void ConvertAll(std::span<const From> values, std::span<To> out) {
  if constexpr (std::is_same_v<From, To>) {
    std::ranges::copy(values, out.begin());
  } else {
    std::ranges::transform(values, out.begin(), Convert<To, From>);
  }
}

}  // namespace genpin
