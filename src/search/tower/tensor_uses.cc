#include "search/tower/tensor_uses.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "search/tower/graph.h"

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

// Those whose values no request changes.
Names ConstantsOf(onnx::ModelProto& model, const Ends& ends) {
  Names constants = {""};
  for (const auto& [tensor, name] : ends.tensors) constants.insert(name);
  ForEachNode(model, [&](const NodeProto& node) {
    if (std::ranges::any_of(node.attribute(), &onnx::AttributeProto::has_g)) return;
    const auto read = node.input() | std::views::take(node.op_type() == "CastLike" ? 1 : node.input_size());
    if (IsOneOf(node, {"Shape", "Size"}) ||
        std::ranges::all_of(read, [&](const std::string& name) { return constants.contains(name); }))
      constants.insert(node.output().begin(), node.output().end());
  });
  return constants;
}

// A Min or Max. Any operand may be the value as well as the bound.
struct Extreme {
  std::vector<std::string> operands;
  bool is_min;
};

std::optional<Extreme> AsExtreme(const NodeProto& node, const NodesByOutput& comparisons) {
  if (IsOneOf(node, {"Min", "Max"}))
    return Extreme{{node.input().begin(), node.input().end()}, node.op_type() == "Min"};
  if (node.op_type() != "Where" || node.input_size() != 3) return std::nullopt;
  // Where(Greater(a, b), b, a) is a Min.
  const auto found = comparisons.find(node.input(0));
  if (found == comparisons.end()) return std::nullopt;
  const NodeProto& test = *found->second;
  if (!std::ranges::is_permutation(test.input(), node.input() | std::views::drop(1))) return std::nullopt;
  return Extreme{{node.input(1), node.input(2)},
                 test.op_type().starts_with("Less") == (test.input(0) == node.input(1))};
}

// Visits what is looked up on its way to `operand`, and tells whether it arrives negated.
void ForEachLookedUp(const std::string& operand, const NodesByOutput& movers,
                     absl::FunctionRef<void(const std::string&, bool)> visit) {
  using Step = std::tuple<std::string, bool, bool>;
  absl::flat_hash_set<Step> seen;
  for (std::vector<Step> left = {{operand, false, false}}; !left.empty();) {
    const Step step = std::move(left.back());
    left.pop_back();
    if (!seen.insert(step).second) continue;
    const auto& [name, looked_up, negated] = step;
    if (looked_up) visit(name, negated);
    const auto found = movers.find(name);
    if (found == movers.end()) continue;
    const NodeProto& mover = *found->second;
    for (const std::string& input : ValuesOf(mover))
      left.emplace_back(input, looked_up || LooksUp(mover), negated != (mover.op_type() == "Neg"));
  }
}

}  // namespace

absl::flat_hash_map<const TensorProto*, Infinities> FindBounds(onnx::ModelProto& model) {
  const Ends ends(model);
  std::vector<std::string> computed = ends.outputs;
  NodesByOutput movers;
  NodesByOutput comparisons;
  std::vector<Extreme> extremes;
  ForEachNode(model, [&](const NodeProto& node) {
    if (IsComparison(node) && node.output_size() > 0) comparisons[node.output(0)] = &node;
    if (OnlyMovesValues(node)) {
      for (const std::string& output : node.output()) movers[output] = &node;
    } else if (std::optional<Extreme> extreme = AsExtreme(node, comparisons)) {
      extremes.push_back(*std::move(extreme));
    } else if (!OnlyInspects(node)) {
      for (const std::string& input :
           node.input() | std::views::take(node.op_type() == "Clip" ? 1 : node.input_size()))
        computed.push_back(input);
    }
  });
  // Rows that are looked up and held to a constant are the value. Against a value of the request they may be
  // the bound, but only with the infinity that lets every value through.
  const Names constants = ConstantsOf(model, ends);
  absl::flat_hash_map<std::string, Infinities> looked_up;
  for (const Extreme& extreme : extremes) {
    for (const std::string& operand : extreme.operands) {
      const bool is_value = std::ranges::all_of(extreme.operands, [&](const std::string& other) {
        return other == operand || constants.contains(other);
      });
      ForEachLookedUp(operand, movers, [&](const std::string& name, bool negated) {
        if (is_value) computed.push_back(name);
        (extreme.is_min != negated ? looked_up[name].positive : looked_up[name].negative) = true;
      });
    }
  }
  const Names values = SourcesOf(std::move(computed), movers);
  absl::flat_hash_map<const TensorProto*, Infinities> bounds;
  for (const auto& [tensor, name] : ends.tensors) {
    if (!values.contains(name))
      bounds[tensor] =
          looked_up.contains(name) ? looked_up[name] : Infinities{.negative = true, .positive = true};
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
