#include "tower/direct/direct_graph.h"

#include <onnx/defs/tensor_proto_util.h>

#include <algorithm>
#include <array>

#include "absl/algorithm/container.h"
#include "base/finite.h"

namespace genpin {
namespace {

using direct::Shape;
using direct::Tensor;
using onnx::TensorProto;

// Enough for a history of several hundred views, or for any if their rows are only multiplied by weights.
constexpr size_t kScratchBytes = 512 << 10;

// Their results are the same in any wider type.
constexpr std::array<std::string_view, 11> kExact = {"Cast",   "Not",     "Clip",           "Equal",
                                                     "Gather", "Greater", "GreaterOrEqual", "Identity",
                                                     "Mod",    "Squeeze", "Unsqueeze"};

bool IsStandard(const std::string& domain) { return domain.empty() || domain == "ai.onnx"; }

std::pair<ONNXTensorElementDataType, Shape> TypeAndShapeOf(const Ort::Value& tensor) {
  ONNXTensorElementDataType type{};
  Ort::Value::Shape shape{};
  tensor.GetTensorElementTypeAndShapeDataReference(type, shape);
  return {type, Shape(shape.shape, shape.shape + shape.shape_len)};
}

// As floats if they are that, and else as int64.
template <class T>
bool Copy(std::span<const T> values, Shape shape, Tensor& tensor, direct::Scratch& memory) {
  auto* const copy =
      memory.Make<std::conditional_t<std::is_same_v<T, float>, float, int64_t>>(tensor, std::move(shape));
  if (copy == nullptr || tensor.size != values.size()) return false;
  std::ranges::copy(values, copy);
  return true;
}

}  // namespace

// A varint of one byte may become eight.
DirectGraph::DirectGraph(size_t model_bytes)
    : constants_(hwy::RoundUpTo(8 * model_bytes, 4096)), scratch_(kScratchBytes) {}

std::unique_ptr<DirectGraph> DirectGraph::Compile(const onnx::ModelProto& model, const NamedTensors& tables) {
  for (const onnx::OperatorSetIdProto& import : model.opset_import()) {
    if (IsStandard(import.domain()) && import.version() < 13) return nullptr;
  }
  if (!model.functions().empty()) return nullptr;
  std::unique_ptr<DirectGraph> graph(new DirectGraph(model.ByteSizeLong()));
  for (size_t i = 0; i < tables.names.size(); ++i) {
    if (!graph->AddTable(tables.names[i], tables.values[i])) return nullptr;
  }
  for (const TensorProto& constant : model.graph().initializer()) {
    if (!graph->AddConstant(constant.name(), constant)) return nullptr;
  }
  for (const onnx::ValueInfoProto& input : model.graph().input()) {
    if (graph->named_.contains(input.name())) continue;
    Value* const value = graph->inputs_[input.name()] = &graph->Declare(input.name());
    value->widened = input.type().tensor_type().elem_type() == TensorProto::INT32;
  }
  for (const onnx::NodeProto& node : model.graph().node()) {
    if (!graph->AddNode(node)) return nullptr;
  }
  return graph->named_.size() == graph->values_.size() ? std::move(graph) : nullptr;
}

DirectGraph::Value& DirectGraph::Declare(const std::string& name) {
  return *(named_[name] = &values_.emplace_back());
}

bool DirectGraph::AddTable(const std::string& name, const Ort::Value& table) {
  const Ort::TensorTypeAndShapeInfo info = table.GetTensorTypeAndShapeInfo();
  constexpr std::array kTypes = {ONNX_TENSOR_ELEMENT_DATA_TYPE_FLOAT, ONNX_TENSOR_ELEMENT_DATA_TYPE_INT64,
                                 ONNX_TENSOR_ELEMENT_DATA_TYPE_FLOAT16,
                                 ONNX_TENSOR_ELEMENT_DATA_TYPE_INT8};  // by kind
  const auto* const type = std::ranges::find(kTypes, info.GetElementType());
  if (type == kTypes.end() || info.GetElementCount() == 0) return false;
  const auto kind = static_cast<Tensor::Kind>(type - kTypes.begin());
  const bool narrow = kind >= Tensor::kHalf;
  Declare(name) = {
      {kind, TypeAndShapeOf(table).second, info.GetElementCount(), table.GetTensorRawData()}, narrow, narrow};
  const size_t alignment = table.GetTensorSizeInBytes() / info.GetElementCount();
  return reinterpret_cast<uintptr_t>(table.GetTensorRawData()) % alignment == 0;
}

bool DirectGraph::AddConstant(const std::string& name, const TensorProto& constant) try {
  Value& value = Declare(name);
  value.widened = constant.data_type() == TensorProto::INT32;
  const auto copy = [&]<class T>(T) {
    return Copy<T>(onnx::ParseData<T>(&constant), {constant.dims().begin(), constant.dims().end()},
                   value.tensor, constants_);
  };
  return constant.data_type() == TensorProto::FLOAT ? copy(float{})
         : value.widened                            ? copy(int32_t{})
                                                    : copy(int64_t{});
} catch (const std::runtime_error&) {
  return false;  // It has another type.
}

bool DirectGraph::AddNode(const onnx::NodeProto& node) {
  if (!IsStandard(node.domain()) || node.output_size() != 1) return false;
  if (node.op_type() == "Constant")
    return node.attribute_size() == 1 && node.attribute(0).has_t() &&
           AddConstant(node.output(0), node.attribute(0).t());
  Step step{direct::OperatorFor(node)};
  const Value* first = nullptr;
  for (const std::string& name : node.input()) {
    const auto found = named_.find(name);
    if (found == named_.end() && (!name.empty() || first == nullptr)) return false;
    Value* const operand = found == named_.end() ? nullptr : found->second;
    step.operands.push_back(operand == nullptr ? nullptr : &operand->tensor);
    if (operand == nullptr) continue;
    if (!direct::ReadsInTable(node, step.operands.size() - 1)) step.to_copy.push_back(&operand->tensor);
    if (first == nullptr) first = operand;
    if (operand->widened && !absl::c_linear_search(kExact, node.op_type())) return false;
    if (operand->tensor.kind >= Tensor::kHalf && node.op_type() != "Gather") return false;
  }
  if (first == nullptr) return false;
  const bool casts = node.op_type() == "Cast";
  // To float16 and back, around a look-up, changes nothing.
  const bool narrows = casts && first->fits_half && node.attribute_size() == 1 &&
                       node.attribute(0).i() == TensorProto::FLOAT16;
  if (narrows) step.apply = direct::Identity;
  Value& result = Declare(node.output(0));
  result.widened = casts ? narrows : first->widened;
  result.fits_half = first->fits_half && (casts || node.op_type() == "Gather");
  step.result = &result.tensor;
  return steps_.emplace_back(std::move(step)).apply != nullptr;
}

bool DirectGraph::Bind(Tensor& tensor, const Ort::Value& input) {
  const auto [type, shape] = TypeAndShapeOf(input);
  const auto one_of = [&]<class... T>(T...) {
    return ((type == Ort::TypeToTensorType<T>::type &&
             Copy<T>({input.GetTensorData<T>(), input.GetTensorSizeInBytes() / sizeof(T)}, shape, tensor,
                     scratch_)) ||
            ...);
  };
  return one_of(int64_t{}, float{}, int32_t{}, bool{});
}

const Tensor* DirectGraph::Run(std::span<const char* const> names, std::span<const Ort::Value> inputs,
                               std::string_view output) {
  const auto result = named_.find(output);
  if (names.size() != inputs_.size() || result == named_.end()) return nullptr;
  scratch_.Clear();
  for (size_t i = 0; i < names.size(); ++i) {
    const auto input = inputs_.find(names[i]);
    if (input == inputs_.end() || !Bind(input->second->tensor, inputs[i])) return nullptr;
  }
  const auto copy = [this](Tensor* tensor) { return direct::CopyFromTable(*tensor, scratch_); };
  for (const Step& step : steps_) {
    if (!std::ranges::all_of(step.to_copy, copy) || !step.apply(step.operands, *step.result, scratch_))
      return nullptr;
  }
  Tensor& vectors = result->second->tensor;
  return vectors.kind == Tensor::kFloat && copy(&vectors) && AllFinite(vectors.values<float>()) ? &vectors
                                                                                                : nullptr;
}

}  // namespace genpin
