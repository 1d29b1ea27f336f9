#include "tower/graph/tensor_uses.h"

#include <algorithm>
#include <ranges>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "tower/graph/graph.h"

namespace genpin {
namespace {

using onnx::NodeProto;
using onnx::TensorProto;
using Names = absl::flat_hash_set<std::string>;
using NodesByOutput = absl::flat_hash_map<std::string, const NodeProto*>;

bool IsOneOf(const NodeProto& node, std::initializer_list<std::string_view> operators) {
  return std::ranges::count(operators, node.op_type()) > 0;
}

bool IsComparison(const NodeProto& node) {
  return IsOneOf(node, {"Less", "LessOrEqual", "Greater", "GreaterOrEqual"});
}

bool OnlyInspects(const NodeProto& node) { return IsComparison(node) || IsOneOf(node, {"Equal", "Shape"}); }

bool LooksUp(const NodeProto& node) { return IsOneOf(node, {"Gather", "GatherND", "GatherElements"}); }

bool OnlyMovesValues(const NodeProto& node) {
  return LooksUp(node) ||
         IsOneOf(node, {"Identity", "Cast", "CastLike", "Reshape", "Flatten", "Squeeze", "Unsqueeze",
                        "Expand", "Tile", "Transpose", "Slice", "Split", "Concat", "Neg"});
}

// The inputs whose values may be in its output.
auto ValuesOf(const NodeProto& node) {
  const bool first = LooksUp(node) || node.op_type() == "CastLike";
  return node.input() | std::views::take(first ? 1 : node.input_size());
}

// Whether its output holds integers or booleans, if its inputs do.
bool KeepsIntegers(const NodeProto& node) {
  if (node.op_type() != "Cast") {
    return (OnlyMovesValues(node) && node.op_type() != "CastLike") ||
           IsOneOf(node, {"Add", "Sub", "Mul", "Div", "Mod", "Min", "Max", "Clip", "Where"});
  }
  const auto to = std::ranges::find(node.attribute(), "to", &onnx::AttributeProto::name);
  if (to == node.attribute().end()) return false;
  return to->i() == TensorProto::INT64 || to->i() == TensorProto::INT32 || to->i() == TensorProto::BOOL;
}

// Of all graphs and functions.
struct Ends {
  explicit Ends(onnx::ModelProto& model) {
    const auto add_graph = [&](const onnx::GraphProto& graph) {
      for (const TensorProto& tensor : graph.initializer()) tensors[&tensor] = tensor.name();
      for (const onnx::ValueInfoProto& output : graph.output()) outputs.push_back(output.name());
    };
    add_graph(model.graph());
    for (const onnx::FunctionProto& function : model.functions())
      outputs.insert(outputs.end(), function.output().begin(), function.output().end());
    ForEachNode(model, [&](const NodeProto& node) {
      for (const onnx::AttributeProto& attribute : node.attribute()) {
        if (attribute.has_g()) add_graph(attribute.g());
        if (attribute.has_t() && node.output_size() > 0) tensors[&attribute.t()] = node.output(0);
      }
    });
  }

  absl::flat_hash_map<const TensorProto*, std::string> tensors;  // with the names by which nodes read them
  std::vector<std::string> outputs;
};

// `names`, and all that reaches them through `nodes`.
Names SourcesOf(std::vector<std::string> names, const NodesByOutput& nodes) {
  Names seen;
  for (size_t next = 0; next < names.size(); ++next) {
    const auto node = nodes.find(names[next]);
    if (!seen.insert(names[next]).second || node == nodes.end()) continue;
    for (const std::string& input : ValuesOf(*node->second)) names.push_back(input);
  }
  return seen;
}

// Where(Greater(a, b), b, a) is a Min too.
bool IsMinOrMax(const NodeProto& node, const NodesByOutput& comparisons) {
  if (node.op_type() != "Where" || node.input_size() != 3) return IsOneOf(node, {"Min", "Max"});
  const auto test = comparisons.find(node.input(0));
  return test != comparisons.end() &&
         std::ranges::is_permutation(test->second->input(), node.input() | std::views::drop(1));
}

}  // namespace

absl::flat_hash_set<const TensorProto*> FindBounds(onnx::ModelProto& model) {
  const Ends ends(model);
  std::vector<std::string> computed = ends.outputs;
  std::vector<std::string> limited;  // inputs of Min and Max, which may be the value as well as the bound
  NodesByOutput movers;
  NodesByOutput comparisons;
  ForEachNode(model, [&](const NodeProto& node) {
    if (IsComparison(node) && node.output_size() > 0) comparisons[node.output(0)] = &node;
    if (OnlyMovesValues(node)) {
      for (const std::string& output : node.output()) movers[output] = &node;
    } else if (IsMinOrMax(node, comparisons)) {
      limited.insert(limited.end(), node.input().begin(), node.input().end());
    } else if (!OnlyInspects(node)) {
      for (const std::string& input :
           node.input() | std::views::take(node.op_type() == "Clip" ? 1 : node.input_size()))
        computed.push_back(input);
    }
  });
  // Rows that are looked up are taken for the value: nothing tells caps from a diverged table that is capped.
  for (const std::string& name : SourcesOf(std::move(limited), movers)) {
    const auto mover = movers.find(name);
    if (mover != movers.end() && LooksUp(*mover->second)) computed.push_back(name);
  }
  const Names values = SourcesOf(std::move(computed), movers);
  absl::flat_hash_set<const TensorProto*> bounds;
  for (const auto& [tensor, name] : ends.tensors) {
    if (!values.contains(name)) bounds.insert(tensor);
  }
  return bounds;
}

absl::flat_hash_set<const TensorProto*> FindIndices(onnx::ModelProto& model) {
  const Ends ends(model);
  std::vector<std::string> computed = ends.outputs;
  std::vector<std::string> places;
  NodesByOutput carriers;
  ForEachNode(model, [&](const NodeProto& node) {
    if (LooksUp(node) && node.input_size() == 2) places.push_back(node.input(1));
    if (KeepsIntegers(node)) {
      for (const std::string& output : node.output()) carriers[output] = &node;
    } else if (!OnlyInspects(node)) {
      std::vector<std::string>& kind = node.op_type() == "OneHot" ? places : computed;
      for (const std::string& input : ValuesOf(node)) kind.push_back(input);
    }
  });
  const Names amounts = SourcesOf(std::move(computed), carriers);
  const Names pointers = SourcesOf(std::move(places), carriers);
  absl::flat_hash_set<const TensorProto*> indices;
  for (const auto& [tensor, name] : ends.tensors) {
    if (pointers.contains(name) && !amounts.contains(name)) indices.insert(tensor);
  }
  return indices;
}

}  // namespace genpin
