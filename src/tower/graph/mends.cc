#include "tower/graph/mends.h"

#include <onnx/defs/attr_proto_util.h>
#include <onnx/defs/schema.h>
#include <onnx/inliner/inliner.h>
#include <onnx/shape_inference/implementation.h>

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "absl/strings/str_cat.h"
#include "tower/element_types.h"
#include "tower/graph/graph.h"
#include "tower/graph/mend_operators.h"

namespace genpin {
namespace {

using onnx::NodeProto;
using Nodes = google::protobuf::RepeatedPtrField<NodeProto>;

// What is known of the names that a graph can see. A mend that is not needed would cost a copy, and keep
// the optimiser from fusing the operators around it.
struct Scope {
  // A subgraph's name hides an outer one.
  void Declare(const std::string& name, int32_t type) {
    constants.erase(name);
    folded.erase(name);
    types[name] = type;
  }

  // UNDEFINED if it is not known.
  int32_t TypeOf(const NodeProto& node, int input) const {
    const auto found = input < node.input_size() ? types.find(node.input(input)) : types.end();
    return found == types.end() ? onnx::TensorProto::UNDEFINED : found->second;
  }

  // Whether the runtime may know its value when it loads the graph.
  bool Fixed(const std::string& name) const {
    return name.empty() || constants.contains(name) || folded.contains(name);
  }

  absl::flat_hash_map<std::string, int32_t> types;
  absl::flat_hash_set<std::string> constants;
  absl::flat_hash_set<std::string> folded;  // computed from those alone
};

// The inputs of an operator that takes 8-bit weights.
struct QuantisedInputs {
  std::string_view op;
  int weights;
  int zero_point;
  int their_factors_zero_point = 0;  // or the factor itself
};
constexpr std::array<QuantisedInputs, 11> kQuantised = {{{"DequantizeLinear", 0, 2},
                                                         {"MatMulInteger", 1, 3},
                                                         {"ConvInteger", 1, 3},
                                                         {"QLinearMatMul", 3, 5, 2},
                                                         {"QLinearConv", 3, 5, 2},
                                                         {"QGemm", 3, 5, 2},
                                                         {"QAttention", 1, 7},
                                                         {"MatMulIntegerToFloat", 1, 5},
                                                         {"DynamicQuantizeMatMul", 1, 3},
                                                         {"DynamicQuantizeLSTM", 1, 9},
                                                         {"DynamicQuantizeLSTM", 2, 11}}};

// ONNX's own operators, which infer nothing where the type of a required input is not known, as it is not
// after an operator that only the runtime knows. Several would crash.
class GuardedSchemas : public onnx::ISchemaRegistry {
 public:
  const onnx::OpSchema* GetSchema(const std::string& key, int version,
                                  const std::string& domain) const override {
    const onnx::OpSchema* const schema = onnx::OpSchemaRegistry::Schema(key, version, domain);
    if (schema == nullptr || !schema->has_type_and_shape_inference_function()) return schema;
    const auto [guarded, added] = guarded_.try_emplace(schema, *schema);
    if (!added) return &guarded->second;
    return &guarded->second.TypeAndShapeInferenceFunction([schema](onnx::InferenceContext& node) {
      for (size_t i = 0; i < node.getNumInputs() && !schema->inputs().empty(); ++i) {
        const bool optional = schema->inputs()[std::min(i, schema->inputs().size() - 1)].GetOption() ==
                              onnx::OpSchema::Optional;
        if (!optional && node.getInputType(i) == nullptr) return;
      }
      schema->GetTypeAndShapeInferenceFunction()(node);
    });
  }

 private:
  mutable std::map<const onnx::OpSchema*, onnx::OpSchema> guarded_;
};

void ImportMends(google::protobuf::RepeatedPtrField<onnx::OperatorSetIdProto>& imports) {
  onnx::OperatorSetIdProto& import = *imports.Add();
  import.set_domain(kMendDomain);
  import.set_version(1);
}

// The runtime's default is en_US.UTF-8, which a slim container lacks. This one changes case alike.
void NameCommonLocale(NodeProto& node) {
  if (node.op_type() != "StringNormalizer") return;
  auto& attributes = *node.mutable_attribute();
  const auto locale = std::ranges::find(attributes, "locale", &onnx::AttributeProto::name);
  if (locale == attributes.end()) {
    *attributes.Add() = onnx::MakeAttribute("locale", std::string("C.UTF-8"));
  } else if (locale->has_s() && (locale->s().empty() || locale->s().starts_with("en_US"))) {
    locale->set_s("C.UTF-8");
  }
}

// Walks a model beside `typed`, its copy that has been through type inference.
class Mender {
 public:
  explicit Mender(int64_t opset) : opset_(opset) {}

  void Mend(onnx::ModelProto& model, const onnx::ModelProto& typed) && {
    Mend(*model.mutable_graph(), typed.graph(), {});
    ImportMends(*model.mutable_opset_import());
    in_function_ = true;
    for (int i = 0; i < model.functions_size(); ++i) {
      onnx::FunctionProto& function = *model.mutable_functions(i);
      Mend(*function.mutable_node(), typed.functions(i).node(), {});
      for (int j = 0; j < function.attribute_proto_size(); ++j)
        Mend(*function.mutable_attribute_proto(j), typed.functions(i).attribute_proto(j), {});
      ImportMends(*function.mutable_opset_import());
    }
  }

 private:
  void Mend(onnx::GraphProto& graph, const onnx::GraphProto& typed, Scope scope) {
    for (const auto* values : {&typed.input(), &typed.value_info(), &typed.output()}) {
      for (const onnx::ValueInfoProto& value : *values)
        scope.Declare(value.name(), value.type().tensor_type().elem_type());
    }
    for (const onnx::TensorProto& tensor : typed.initializer()) {
      scope.Declare(tensor.name(), tensor.data_type());
      scope.constants.insert(tensor.name());
    }
    for (const NodeProto& node : typed.node()) {
      if (node.op_type() == "Constant" && node.output_size() == 1) scope.constants.insert(node.output(0));
      if (std::ranges::all_of(node.input(), std::bind_front(&Scope::Fixed, &scope)))
        scope.folded.insert(node.output().begin(), node.output().end());
    }
    Mend(*graph.mutable_node(), typed.node(), scope);
  }

  void Mend(onnx::AttributeProto& attribute, const onnx::AttributeProto& typed, const Scope& scope) {
    if (attribute.has_g()) Mend(*attribute.mutable_g(), typed.g(), scope);
  }

  void Mend(Nodes& nodes, const Nodes& typed, const Scope& scope) {
    Nodes mended;
    for (int i = 0; NodeProto& node : nodes) {
      const NodeProto& twin = typed[i++];
      for (int j = 0; j < node.attribute_size(); ++j)
        Mend(*node.mutable_attribute(j), twin.attribute(j), scope);
      const bool faulty = (node.domain().empty() || node.domain() == "ai.onnx") && !node.input().empty() &&
                          node.output_size() == 1 && std::ranges::count(kMendedOperators, node.op_type()) > 0;
      const auto type = static_cast<ONNXTensorElementDataType>(scope.TypeOf(node, 0));
      UnsignWeights(node, scope, mended);
      if (faulty && node.op_type() == "Einsum" && type == ONNX_TENSOR_ELEMENT_DATA_TYPE_FLOAT16) {
        AddInFloat32(std::move(node), scope, mended);
      } else if (faulty && (node.op_type() == "Einsum" || !IsFloat(type))) {
        AddMended(std::move(node), scope, mended);
      } else {
        *mended.Add() = std::move(node);
      }
    }
    nodes.Swap(&mended);
  }

  // The weights and their zero point both grow by 128, which the runtime works out when it loads the graph.
  void UnsignWeights(NodeProto& node, const Scope& scope, Nodes& nodes) {
    for (const QuantisedInputs& inputs : kQuantised) {
      // Both have the same type, and either may be unknown.
      if (node.op_type() != inputs.op || node.input_size() <= inputs.weights ||
          (scope.TypeOf(node, inputs.weights) != onnx::TensorProto::INT8 &&
           scope.TypeOf(node, inputs.zero_point) != onnx::TensorProto::INT8))
        continue;
      // The runtime makes activations unsigned by itself.
      if (inputs.weights == 0 && !scope.Fixed(node.input(0))) continue;
      // Two signed factors do not saturate.
      if (inputs.weights > 0 &&
          scope.TypeOf(node, inputs.their_factors_zero_point) == onnx::TensorProto::INT8)
        continue;
      while (node.input_size() <= inputs.zero_point) node.add_input();
      onnx::TensorProto half;
      // Bytes wrap around to the same result, in a quarter of the memory. Older opsets cannot add them.
      const int32_t sums = opset_ >= 14 ? onnx::TensorProto::UINT8 : onnx::TensorProto::INT32;
      half.set_data_type(sums);
      half.add_int32_data(128);
      const std::string shift = Apply("Constant", {}, nodes, onnx::MakeAttribute("value", half));
      const auto as_bytes = [&](const std::string& name) {
        return sums == onnx::TensorProto::UINT8 ? name : Cast(name, onnx::TensorProto::UINT8, nodes);
      };
      const auto shifted = [&](const std::string& name) {
        return as_bytes(Apply("Add", {Cast(name, sums, nodes), shift}, nodes));
      };
      node.set_input(inputs.weights, shifted(node.input(inputs.weights)));
      std::string& zero = *node.mutable_input(inputs.zero_point);
      if (!zero.empty()) {
        zero = shifted(zero);
        continue;
      }
      zero = as_bytes(shift);
      if (inputs.weights == 0) zero = Apply("Expand", {zero, Apply("Shape", {node.input(1)}, nodes)}, nodes);
    }
  }

  // The runtime computes float16 in float32, and rounds only for an operator that takes float16, as ours do.
  void AddInFloat32(NodeProto node, Scope scope, Nodes& nodes) {
    // By this name it takes a cast for one of its own, which it cancels against others.
    const auto cast = [&](const std::string& input, int64_t type) {
      std::string output = Cast(input, type, nodes);
      nodes.rbegin()->set_name("InsertedPrecisionFreeCast_" + output);
      return output;
    };
    for (std::string& input : *node.mutable_input()) {
      const bool constant = scope.constants.contains(input);
      input = cast(input, onnx::TensorProto::FLOAT);
      if (constant) scope.constants.insert(input);
    }
    const std::string wide = NewName();
    const std::string output = std::exchange(*node.mutable_output(0), wide);
    AddMended(std::move(node), scope, nodes);
    cast(wide, onnx::TensorProto::FLOAT16);
    nodes.rbegin()->set_output(0, output);
  }

  void AddMended(NodeProto node, const Scope& scope, Nodes& nodes) {
    const bool is_einsum = node.op_type() == "Einsum";
    const bool has_parameter = !is_einsum && node.input_size() == 2 && !node.input(1).empty();
    NodeProto& parameter = NewNode(has_parameter ? "Cast" : "Constant", nodes);
    if (has_parameter) {
      parameter.add_input(node.input(1));
      *parameter.add_attribute() = onnx::MakeAttribute("to", int64_t{onnx::TensorProto::DOUBLE});
    } else {
      onnx::TensorProto nothing;
      nothing.set_data_type(onnx::TensorProto::DOUBLE);
      nothing.add_dims(0);
      *parameter.add_attribute() = onnx::MakeAttribute("value", nothing);
    }

    const std::string output = std::exchange(*node.mutable_output(0), NewName());
    std::vector<std::string> inputs = {parameter.output(0), node.output(0)};
    for (int i = 0; i < (is_einsum ? node.input_size() : 1); ++i) {
      const std::string operand = inputs.emplace_back(node.input(i));
      if (is_einsum && !scope.constants.contains(operand))
        node.set_input(i, AddOurs(kFillEmpty, {parameter.output(0), operand}, {}, nodes).output(0));
    }
    *nodes.Add() = node;
    AddOurs(node.op_type(), inputs, node.attribute(), nodes).set_output(0, output);
  }

  // Returns the node that gives its output.
  NodeProto& AddOurs(const std::string& op, const std::vector<std::string>& inputs,
                     const google::protobuf::RepeatedPtrField<onnx::AttributeProto>& attributes,
                     Nodes& nodes) {
    NodeProto& ours = NewNode(op, nodes);
    ours.set_domain(kMendDomain);
    ours.mutable_input()->Add(inputs.begin(), inputs.end());
    *ours.mutable_attribute() = attributes;
    if (!in_function_) return ours;
    // The runtime infers a function's types from ONNX's own operators alone.
    NodeProto& typed = NewNode("CastLike", nodes);
    typed.add_input(ours.output(0));
    typed.add_input(inputs[1]);
    return typed;
  }

  // Both return the name of the result.
  std::string Apply(const std::string& op, const std::vector<std::string>& inputs, Nodes& nodes,
                    const std::optional<onnx::AttributeProto>& attribute = std::nullopt) {
    NodeProto& node = NewNode(op, nodes);
    node.mutable_input()->Add(inputs.begin(), inputs.end());
    if (attribute) *node.add_attribute() = *attribute;
    return node.output(0);
  }

  std::string Cast(const std::string& input, int64_t type, Nodes& nodes) {
    return Apply("Cast", {input}, nodes, onnx::MakeAttribute("to", type));
  }

  NodeProto& NewNode(const std::string& op, Nodes& nodes) {
    NodeProto& node = *nodes.Add();
    node.set_op_type(op);
    node.add_output(NewName());
    return node;
  }

  std::string NewName() { return absl::StrCat("genpin/", ++added_); }

  const int64_t opset_;
  bool in_function_ = false;
  int added_ = 0;
};

}  // namespace

void AddMends(onnx::ModelProto& model) {
  int64_t opset = 0;
  for (const onnx::OperatorSetIdProto& import : model.opset_import()) {
    if (import.domain().empty() || import.domain() == "ai.onnx") opset = import.version();
  }
  ForEachNode(model, NameCommonLocale);
  bool quantised = false;
  ForEachNode(model, [&](const NodeProto& node) {
    quantised |= std::ranges::count(kQuantised, node.op_type(), &QuantisedInputs::op) > 0;
  });
  // A mend in a function needs CastLike, and nothing there tells which values are weights.
  if ((opset < 15 || quantised) && !model.functions().empty()) onnx::inliner::InlineLocalFunctions(model);
  onnx::ModelProto typed = model;
  try {
    const GuardedSchemas schemas;
    onnx::shape_inference::InferShapes(typed, &schemas);
  } catch (const std::exception&) {
    typed = model;  // What has no known type is mended. ONNX Runtime judges whether the model is sound.
  }
  Mender(opset).Mend(model, typed);
}

}  // namespace genpin
