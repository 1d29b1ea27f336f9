#include "tower/graph/finite_weights.h"

#include <onnxruntime_cxx_api.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <ranges>
#include <vector>

namespace genpin {
namespace {

// External data need not be aligned.
template <typename T>
auto Values(std::span<const std::byte> bytes) {
  return std::views::iota(size_t{0}, bytes.size() / sizeof(T)) | std::views::transform([bytes](size_t i) {
           T value;
           std::memcpy(static_cast<void*>(&value), &bytes[i * sizeof(T)], sizeof(T));
           if constexpr (std::is_class_v<T>) {
             return value.ToFloat();
           } else {
             return value;
           }
         });
}

bool Sound(auto values, bool flat, bool bound) {
  const auto finite = [](auto value) { return std::isfinite(value); };
  if (values.size() == 1 || std::ranges::all_of(values, finite)) return true;
  if (std::ranges::any_of(values, [](auto value) { return std::isnan(value); })) return false;
  auto others = values | std::views::filter(finite);
  const bool plain_mask = std::ranges::adjacent_find(others, std::not_equal_to()) == others.end();
  // A causal mask with position biases added: close to half of it is masked.
  const bool biased_mask = 4 * std::ranges::count(values, -INFINITY) >= std::ssize(values);
  return bound || plain_mask || biased_mask || (flat && std::ranges::is_sorted(values));
}

}  // namespace

bool HasFiniteWeights(const onnx::TensorProto& tensor, std::span<const std::byte> bytes, bool bound) {
  const bool flat = tensor.dims_size() == 1;
  // Outside raw data, each 16-bit float has an int32 of its own.
  const std::vector<uint16_t> halves(tensor.int32_data().begin(), tensor.int32_data().end());
  if (bytes.empty()) bytes = std::as_bytes(std::span(halves));
  switch (tensor.data_type()) {
    case onnx::TensorProto::FLOAT:
      return Sound(Values<float>(bytes), flat, bound);
    case onnx::TensorProto::DOUBLE:
      return Sound(Values<double>(bytes), flat, bound);
    case onnx::TensorProto::FLOAT16:
      return Sound(Values<Ort::Float16_t>(bytes), flat, bound);
    case onnx::TensorProto::BFLOAT16:
      return Sound(Values<Ort::BFloat16_t>(bytes), flat, bound);
    default:
      return true;
  }
}

}  // namespace genpin
