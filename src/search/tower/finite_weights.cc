#include "search/tower/finite_weights.h"

#include <onnxruntime_cxx_api.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <ranges>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "search/tower/graph.h"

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

bool IsOneOf(const onnx::NodeProto& node, std::initializer_list<std::string_view> operators) {
  return std::ranges::count(operators, node.op_type()) > 0;
}

bool IsComparison(const onnx::NodeProto& node) {
  return IsOneOf(node, {"Less", "LessOrEqual", "Greater", "GreaterOrEqual"});
}

bool TakesBound(const onnx::NodeProto& node, int input) {
  return IsComparison(node) || IsOneOf(node, {"Equal", "Shape"}) || (node.op_type() == "Clip" && input > 0);
}

bool OnlyMovesValues(const onnx::NodeProto& node) {
  return IsOneOf(node, {"Identity", "Cast", "CastLike", "Reshape", "Flatten", "Squeeze", "Unsqueeze",
                        "Expand", "Tile", "Transpose", "Slice", "Split", "Concat", "Gather", "Neg"});
}

}  // namespace

absl::flat_hash_set<const onnx::TensorProto*> FindBounds(onnx::ModelProto& model) {
  absl::flat_hash_map<const onnx::TensorProto*, std::string> names;
  absl::flat_hash_map<std::string, const onnx::NodeProto*> movers;  // by their outputs
  std::vector<std::string> computed;
  std::vector<std::string> limited;  // inputs of Min and Max, which may be the value as well as the bound
  absl::flat_hash_map<std::string, const onnx::NodeProto*> comparisons;  // by their outputs
  // Where(Greater(a, b), b, a) is a Min.
  const auto chooses_extreme = [&](const onnx::NodeProto& node) {
    const auto test = node.op_type() == "Where" && node.input_size() == 3 ? comparisons.find(node.input(0))
                                                                          : comparisons.end();
    return test != comparisons.end() &&
           std::ranges::is_permutation(test->second->input(), node.input() | std::views::drop(1));
  };
  const auto add_graph = [&](const onnx::GraphProto& graph) {
    for (const onnx::TensorProto& tensor : graph.initializer()) names[&tensor] = tensor.name();
    for (const onnx::ValueInfoProto& output : graph.output()) computed.push_back(output.name());
  };
  add_graph(model.graph());
  for (const onnx::FunctionProto& function : model.functions())
    computed.insert(computed.end(), function.output().begin(), function.output().end());
  ForEachNode(model, [&](const onnx::NodeProto& node) {
    for (const onnx::AttributeProto& attribute : node.attribute()) {
      if (attribute.has_g()) add_graph(attribute.g());
      if (attribute.has_t() && node.output_size() > 0) names[&attribute.t()] = node.output(0);
    }
    if (OnlyMovesValues(node)) {
      for (const std::string& output : node.output()) movers[output] = &node;
      return;
    }
    if (IsComparison(node) && node.output_size() > 0) comparisons[node.output(0)] = &node;
    if (IsOneOf(node, {"Min", "Max"}) || chooses_extreme(node)) {
      limited.insert(limited.end(), node.input().begin(), node.input().end());
      return;
    }
    for (int i = 0; i < node.input_size(); ++i) {
      if (!TakesBound(node, i)) computed.push_back(node.input(i));
    }
  });
  // Rows that are looked up are the value.
  absl::flat_hash_set<std::string> seen;
  for (size_t next = 0; next < limited.size(); ++next) {
    const auto mover = movers.find(limited[next]);
    if (!seen.insert(limited[next]).second || mover == movers.end()) continue;
    std::vector<std::string>& names_of_kind = mover->second->op_type() == "Gather" ? computed : limited;
    names_of_kind.insert(names_of_kind.end(), mover->second->input().begin(), mover->second->input().end());
  }
  seen.clear();
  for (size_t next = 0; next < computed.size(); ++next) {
    const auto mover = movers.find(computed[next]);
    if (seen.insert(computed[next]).second && mover != movers.end())
      computed.insert(computed.end(), mover->second->input().begin(), mover->second->input().end());
  }
  absl::flat_hash_set<const onnx::TensorProto*> bounds;
  for (const auto& [tensor, name] : names) {
    if (!seen.contains(name)) bounds.insert(tensor);
  }
  return bounds;
}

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
