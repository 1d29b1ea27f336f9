#include "commands/publish/pairing/graph_digest.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "absl/algorithm/container.h"
#include "absl/crc/crc32c.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "base/sha256.h"

namespace genpin {
namespace {

// By name, a digest of how each value is made.
using Scope = std::map<std::string, std::string>;

std::string DigestOf(const onnx::TensorProto& tensor) {
  onnx::TensorProto bare = tensor;
  bare.clear_name();
  bare.clear_doc_string();
  bare.clear_data_location();
  bare.clear_metadata_props();
  return Sha256Of(bare.SerializeAsString());
}

std::string DigestOf(const onnx::GraphProto& graph, Scope scope);

std::string DigestOf(const onnx::AttributeProto& attribute, const Scope& scope) {
  if (attribute.has_t()) return attribute.name() + DigestOf(attribute.t());
  if (!attribute.has_g()) return attribute.SerializeAsString();
  Scope inner = scope;
  for (int i = 0; const onnx::ValueInfoProto& input : attribute.g().input())
    inner[input.name()] = absl::StrCat(scope.size(), "/", i++);
  return attribute.name() + DigestOf(attribute.g(), std::move(inner));
}

std::string DigestOf(const onnx::GraphProto& graph, Scope scope) {
  for (const onnx::TensorProto& tensor : graph.initializer())
    scope.try_emplace(tensor.name(), DigestOf(tensor));
  const auto of = [&](const std::string& name) { return scope.contains(name) ? scope.at(name) : name; };
  std::set<std::string> nodes;
  for (const onnx::NodeProto& node : graph.node()) {
    std::set<std::string> attributes;
    for (const onnx::AttributeProto& attribute : node.attribute())
      attributes.insert(DigestOf(attribute, scope));
    std::string text = absl::StrCat(node.domain(), ".", node.op_type(), " ", absl::StrJoin(attributes, " "));
    for (const std::string& input : node.input()) absl::StrAppend(&text, ",", of(input));
    const std::string& digest = *nodes.insert(Sha256Of(text)).first;
    for (int i = 0; const std::string& output : node.output()) {
      if (const std::string own = absl::StrCat(digest, i++); !output.empty()) scope[output] = own;
    }
  }
  std::string text = absl::StrJoin(nodes, " ");
  for (const onnx::ValueInfoProto& output : graph.output()) absl::StrAppend(&text, ",", of(output.name()));
  return Sha256Of(text);
}

// A request is cut and rounded to fit an input. The size of a batch changes no vector.
std::string DigestOf(const onnx::ValueInfoProto& input) {
  const onnx::TypeProto::Tensor& type = input.type().tensor_type();
  std::string text = absl::StrCat(input.name(), ":", type.elem_type());
  for (const auto& axis : type.shape().dim() | std::views::drop(1))
    absl::StrAppend(&text, "x", std::max<int64_t>(axis.dim_value(), 0));
  return text;
}

}  // namespace

std::string GraphDigest(const Graph& graph, const pb::TowerPorts& ports) {
  Scope scope;
  for (const NamedTensors* large : {&graph.tables, &graph.weights}) {
    for (size_t i = 0; const Ort::Value& tensor : large->values) {
      const std::string_view bytes(static_cast<const char*>(tensor.GetTensorRawData()),
                                   tensor.GetTensorSizeInBytes());
      scope[large->names[i++]] = absl::StrCat(bytes.size(), "/", absl::ComputeCrc32c(bytes));
    }
  }
  for (const onnx::ValueInfoProto& input : graph.model.graph().input()) {
    if (!absl::c_any_of(graph.model.graph().initializer(),
                        [&](const auto& it) { return it.name() == input.name(); }))
      scope.try_emplace(input.name(), DigestOf(input));
  }
  std::string digest = DigestOf(graph.model.graph(), std::move(scope));
  for (const onnx::FunctionProto& function : graph.model.functions()) digest += function.SerializeAsString();
  return Sha256Of(
      absl::StrJoin(std::tuple(digest, ports.ids_input(), ports.weights_input(), ports.mask_input(),
                               ports.padding_mask_input(), ports.length_input(), ports.output(),
                               ports.padding() == pb::TowerPorts::LEFT, ports.padding_id()),
                    " "));
}

}  // namespace genpin
