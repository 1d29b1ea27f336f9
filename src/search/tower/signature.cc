#include "search/tower/signature.h"

#include <algorithm>
#include <cstring>
#include <limits>
#include <map>
#include <utility>

#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/status.h"

namespace genpin {
namespace {

struct Port {
  ONNXTensorElementDataType type = ONNX_TENSOR_ELEMENT_DATA_TYPE_UNDEFINED;
  std::vector<int64_t> shape;
  std::vector<std::string> axis_names;
};
using PortsByName = std::map<std::string, Port>;

Port PortOf(const Ort::TypeInfo& info) {
  if (info.GetONNXType() != ONNX_TYPE_TENSOR) return {};
  const auto tensor = info.GetTensorTypeAndShapeInfo();
  const std::vector<const char*> names = tensor.GetSymbolicDimensions();
  return {tensor.GetElementType(), tensor.GetShape(), {names.begin(), names.end()}};
}

absl::Status Require(const PortsByName& ports, const std::string& name, ONNXTensorElementDataType type,
                     std::string_view kind, std::string_view form) {
  const auto port = ports.find(name);
  if (port == ports.end()) {
    const auto key = [](std::string* out, const auto& entry) { out->append(entry.first); };
    return absl::InvalidArgumentError(
        absl::StrFormat("it has no %s named %s, only: %s; export it with the %s %s, %s", kind, name,
                        absl::StrJoin(ports, ", ", key), kind, name, form));
  }
  // An empty shape is an undeclared one.
  const size_t rank = port->second.shape.size();
  if (port->second.type == type && (rank == 2 || rank == 0)) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("its %s %s has the wrong type or rank; export it as %s", kind, name, form));
}

size_t FixedSize(const PortsByName& inputs, size_t axis) {
  int64_t size = 0;
  for (const char* name : {"item_ids", "weights"}) {
    const std::vector<int64_t>& shape = inputs.at(name).shape;
    if (axis < shape.size()) size = std::max(size, shape[axis]);
  }
  return size;
}

// Calls `visit` with a zero of the C++ type for `type`. False if features cannot have that type.
template <typename Visit>
bool WithElementType(ONNXTensorElementDataType type, Visit visit) {
  const auto one_of = [&]<typename... T>(T... zero) {
    return ((Ort::TypeToTensorType<T>::type == type && (visit(zero), true)) || ...);
  };
  return one_of(int64_t{}, int32_t{}, int16_t{}, int8_t{}, uint64_t{}, uint32_t{}, uint16_t{}, uint8_t{},
                bool{}, float{}, double{}, Ort::Float16_t{});
}

absl::StatusOr<FeatureInput> FeatureOf(const std::string& name, const Port& port, const Port& history) {
  if (!WithElementType(port.type, [](auto) {}) || port.shape.empty() ||
      std::count_if(port.shape.begin() + 1, port.shape.end(), [](int64_t size) { return size <= 0; }) > 1) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "its input %s cannot be filled from a request's features; export it as integers or floats, with the "
        "batch as the first axis and at most one other axis of free size",
        name));
  }
  FeatureInput feature{
      .name = name, .type = port.type, .row_shape = {port.shape.begin() + 1, port.shape.end()}};
  for (const int64_t size : feature.row_shape) {
    feature.step *= std::max<int64_t>(size, 1);
    feature.free |= size <= 0;
  }
  feature.per_item = feature.free && port.shape[1] <= 0 && history.axis_names.size() == 2 &&
                     !port.axis_names[1].empty() && port.axis_names[1] == history.axis_names[1];
  return feature;
}

size_t SizeOf(const v1::Feature& feature) { return feature.ints_size() + feature.floats_size(); }

template <typename T>
bool Holds(const v1::Feature& feature) {
  if constexpr (std::is_integral_v<T>) {
    return feature.floats().empty() && std::ranges::all_of(feature.ints(), [](int64_t value) {
             return static_cast<int64_t>(static_cast<T>(value)) == value;
           });
  }
  return true;
}

absl::Status CheckFeature(const FeatureInput& input, const v1::CandidatesRequest& request) {
  const auto refuse = [&](std::string_view why) {
    return absl::InvalidArgumentError(absl::StrFormat("the tower needs the feature %s%s", input.name, why));
  };
  const auto found = request.features().find(input.name);
  if (found == request.features().end()) return refuse(", which is missing; add it to `features`");
  const size_t size = SizeOf(found->second);
  if (input.free && !input.per_item) {
    if (size % input.step != 0) return refuse(absl::StrFormat(" with a multiple of %d values", input.step));
  } else if (const size_t needed = input.step * (input.per_item ? request.item_ids_size() : 1);
             size != needed) {
    return refuse(absl::StrFormat(" with %d values, not %d", needed, size));
  }
  bool fits = false;
  WithElementType(input.type, [&]<typename T>(T) { fits = Holds<T>(found->second); });
  return fits ? absl::OkStatus() : refuse(" as `ints` within the range of its input's type");
}

Ort::Value Zeros(const std::vector<int64_t>& shape, ONNXTensorElementDataType type) {
  Ort::Value tensor =
      Ort::Value::CreateTensor(Ort::AllocatorWithDefaultOptions(), shape.data(), shape.size(), type);
  if (const size_t bytes = tensor.GetTensorSizeInBytes())
    std::memset(tensor.GetTensorMutableRawData(), 0, bytes);
  return tensor;
}

template <typename T>
void CopyRow(const v1::Feature& feature, T* out) {
  using Via = std::conditional_t<std::is_arithmetic_v<T>, T, float>;
  const auto convert = [](auto value) { return T(static_cast<Via>(value)); };
  std::ranges::transform(feature.floats(), std::ranges::transform(feature.ints(), out, convert).out, convert);
}

Ort::Value FillFeature(const FeatureInput& input, Signature::Requests rows, size_t slots) {
  const size_t width = input.per_item ? slots * input.step : SizeOf(rows[0]->features().at(input.name));
  std::vector<int64_t> shape = {std::ssize(rows)};
  for (const int64_t size : input.row_shape) {
    shape.push_back(size > 0 ? size : static_cast<int64_t>(width / input.step));
  }
  Ort::Value tensor = Zeros(shape, input.type);
  WithElementType(input.type, [&]<typename T>(T) {
    T* out = tensor.GetTensorMutableData<T>();
    for (size_t row = 0; row < rows.size(); ++row)
      CopyRow(rows[row]->features().at(input.name), out + (row * width));
  });
  return tensor;
}

// Copies the newest `slots` views.
void CopyHistory(const v1::CandidatesRequest& request, size_t slots, int64_t* ids, float* weights) {
  const size_t kept = std::min<size_t>(request.item_ids_size(), slots);
  std::ranges::copy(std::span(request.item_ids()).last(kept), ids);
  if (request.weights().empty()) {
    std::fill_n(weights, kept, 1.0F);
  } else {
    std::ranges::copy(std::span(request.weights()).last(kept), weights);
  }
}

}  // namespace

absl::StatusOr<Signature> Signature::Of(const Ort::Session& session) {
  PortsByName inputs;
  for (size_t i = 0; const std::string& name : session.GetInputNames()) {
    inputs[name] = PortOf(session.GetInputTypeInfo(i++));
  }
  PortsByName outputs;
  for (size_t i = 0; const std::string& name : session.GetOutputNames()) {
    outputs[name] = PortOf(session.GetOutputTypeInfo(i++));
  }
  constexpr auto kFloat = ONNX_TENSOR_ELEMENT_DATA_TYPE_FLOAT;
  RETURN_IF_ERROR(
      Require(inputs, "item_ids", ONNX_TENSOR_ELEMENT_DATA_TYPE_INT64, "input", "int64 [batch, history]"));
  RETURN_IF_ERROR(Require(inputs, "weights", kFloat, "input", "float32 [batch, history]"));
  RETURN_IF_ERROR(Require(outputs, kUserVector, kFloat, "output", "float32 [batch, dim]"));

  Signature signature;
  signature.fixed_batch_ = FixedSize(inputs, 0);
  signature.fixed_history_ = FixedSize(inputs, 1);
  for (const auto& [name, port] : inputs) {
    if (name == "item_ids" || name == "weights") continue;
    ASSIGN_OR_RETURN(FeatureInput feature, FeatureOf(name, port, inputs.at("item_ids")));
    feature.per_item &= signature.fixed_history_ == 0;
    signature.features_.push_back(std::move(feature));
  }
  return signature;
}

absl::Status Signature::Accepts(const v1::CandidatesRequest& request) const {
  for (const FeatureInput& input : features_) RETURN_IF_ERROR(CheckFeature(input, request));
  return absl::OkStatus();
}

size_t Signature::Slots(const v1::CandidatesRequest& request) const {
  return fixed_history_ > 0 ? fixed_history_ : std::max(request.item_ids_size(), 1);
}

bool Signature::CanShareBatch(const v1::CandidatesRequest& a, const v1::CandidatesRequest& b) const {
  return std::ranges::all_of(features_, [&](const FeatureInput& input) {
    return !input.free || input.per_item ||
           SizeOf(a.features().at(input.name)) == SizeOf(b.features().at(input.name));
  });
}

v1::CandidatesRequest Signature::WithoutHistory(const v1::CandidatesRequest& like) const {
  v1::CandidatesRequest request;
  for (const FeatureInput& input : features_) {
    v1::Feature& feature = (*request.mutable_features())[input.name];
    if (input.per_item) continue;
    feature.mutable_ints()->Resize(static_cast<int>(input.step), 0);
    if (like.features().contains(input.name)) feature = like.features().at(input.name);
  }
  return request;
}

std::vector<Ort::Value> Signature::Fill(Requests requests, size_t slots) const {
  // A fixed batch is filled up with a request that is known to suit the tower as well as any in it.
  std::vector<const v1::CandidatesRequest*> rows(requests.begin(), requests.end());
  rows.resize(std::max(rows.size(), fixed_batch_), requests[0]);

  const std::vector<int64_t> shape = {std::ssize(rows), static_cast<int64_t>(slots)};
  std::vector<Ort::Value> tensors;
  tensors.reserve(2 + features_.size());
  auto* ids =
      tensors.emplace_back(Zeros(shape, ONNX_TENSOR_ELEMENT_DATA_TYPE_INT64)).GetTensorMutableData<int64_t>();
  auto* weights =
      tensors.emplace_back(Zeros(shape, ONNX_TENSOR_ELEMENT_DATA_TYPE_FLOAT)).GetTensorMutableData<float>();
  for (size_t row = 0; row < rows.size(); ++row) {
    CopyHistory(*rows[row], slots, ids + (row * slots), weights + (row * slots));
  }
  for (const FeatureInput& input : features_) tensors.push_back(FillFeature(input, rows, slots));
  return tensors;
}

std::vector<const char*> Signature::names() const {
  std::vector<const char*> names = {"item_ids", "weights"};
  for (const FeatureInput& input : features_) names.push_back(input.name.c_str());
  return names;
}

}  // namespace genpin
