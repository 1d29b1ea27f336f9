#include "tower/graph/look_ups.h"

#include <onnx/defs/attr_proto_util.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "absl/strings/str_cat.h"
#include "tower/graph/graph.h"

namespace genpin {
namespace {

using onnx::NodeProto;

// Puts what `follow` gives for a node between that and its readers. Both have one output.
void InsertAfter(onnx::ModelProto& model, std::string_view prefix,
                 absl::FunctionRef<std::vector<NodeProto>(NodeProto&)> follow) {
  int added = 0;
  ForEachGraph(model, [&](onnx::GraphProto& graph) {
    auto& nodes = *graph.mutable_node();
    for (int i = 0; i < nodes.size(); ++i) {
      if (nodes[i].input().empty() || nodes[i].output_size() != 1) continue;
      for (NodeProto& next : follow(nodes[i])) {
        next.set_input(0, absl::StrCat(prefix, ++added));
        next.add_output(std::exchange(*nodes[i].mutable_output(0), next.input(0)));
        *nodes.Add() = std::move(next);
        std::rotate(nodes.pointer_begin() + ++i, nodes.pointer_end() - 1, nodes.pointer_end());
      }
    }
  });
}

int64_t IntAttribute(const NodeProto& node, std::string_view name, int64_t otherwise) {
  const auto found = std::ranges::find(node.attribute(), name, &onnx::AttributeProto::name);
  return found == node.attribute().end() ? otherwise : found->i();
}

// The node as it would be for rows of its table, without an output. None if its scales go by rows or blocks.
std::optional<NodeProto> ForRows(NodeProto node, const onnx::TensorProto& table,
                                 const onnx::TensorProto& scale) {
  node.clear_name();
  node.clear_output();
  if (IntAttribute(node, "block_size", 0) != 0) return std::nullopt;
  if (std::ranges::all_of(scale.dims(), [](int64_t size) { return size == 1; })) return node;
  const int64_t axis = IntAttribute(node, "axis", 1);
  const int64_t from_end = axis < 0 ? axis : axis - table.dims_size();
  if (from_end <= -table.dims_size()) return std::nullopt;
  auto& attributes = *node.mutable_attribute();
  const auto old = std::ranges::find(attributes, "axis", &onnx::AttributeProto::name);
  (old == attributes.end() ? *attributes.Add() : *old) = onnx::MakeAttribute("axis", from_end);
  return node;
}

}  // namespace

void LookUpBeforeDequantising(onnx::ModelProto& model) {
  onnx::GraphProto& main = *model.mutable_graph();
  absl::flat_hash_map<std::string, const onnx::TensorProto*> weights;
  for (const onnx::TensorProto& tensor : main.initializer()) weights[tensor.name()] = &tensor;
  absl::flat_hash_map<std::string, NodeProto> dequantisers;  // by their outputs
  for (const NodeProto& node : main.node()) {
    if (node.op_type() != "DequantizeLinear" || node.input_size() < 2 || node.output_size() != 1 ||
        !weights.contains(node.input(0)) || !weights.contains(node.input(1)))
      continue;
    const onnx::TensorProto& table = *weights[node.input(0)];
    // Gather takes nothing narrower.
    if (table.data_type() != onnx::TensorProto::INT8 && table.data_type() != onnx::TensorProto::UINT8)
      continue;
    if (auto moved = ForRows(node, table, *weights[node.input(1)])) dequantisers[node.output(0)] = *moved;
  }
  if (dequantisers.empty()) return;
  InsertAfter(model, "genpin/rows/", [&](NodeProto& node) {
    const auto found = dequantisers.find(node.input(0));
    if (node.op_type() != "Gather" || found == dequantisers.end() || IntAttribute(node, "axis", 0) != 0)
      return std::vector<NodeProto>();
    node.set_input(0, found->second.input(0));
    return std::vector{found->second};
  });
  ForEachNode(model, [&](const NodeProto& node) {
    for (const std::string& name : node.input()) dequantisers.erase(name);
  });
  ForEachGraph(model, [&](const onnx::GraphProto& graph) {
    for (const onnx::ValueInfoProto& output : graph.output()) dequantisers.erase(output.name());
  });
  const auto unread = [&](const NodeProto& node) {
    return node.output_size() == 1 && dequantisers.contains(node.output(0));
  };
  auto& nodes = *main.mutable_node();
  nodes.erase(std::remove_if(nodes.begin(), nodes.end(), unread), nodes.end());
}

void CastAfterLookUps(onnx::ModelProto& model, const absl::flat_hash_set<std::string>& float16_tables) {
  InsertAfter(model, "genpin/wide/", [&](const NodeProto& node) {
    std::vector<NodeProto> casts;
    if (!node.op_type().starts_with("Gather") || !float16_tables.contains(node.input(0))) return casts;
    for (const int64_t type : {onnx::TensorProto::FLOAT, onnx::TensorProto::FLOAT16}) {
      NodeProto& cast = casts.emplace_back();
      cast.set_op_type("Cast");
      cast.add_input();
      *cast.add_attribute() = onnx::MakeAttribute("to", type);
    }
    return casts;
  });
}

}  // namespace genpin
