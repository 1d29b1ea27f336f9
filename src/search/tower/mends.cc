#include "search/tower/mends.h"

#include <onnx/defs/attr_proto_util.h>
#include <onnx/shape_inference/implementation.h>

#include <algorithm>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/str_cat.h"
#include "search/tower/element_types.h"
#include "search/tower/graph.h"
#include "search/tower/mend_operators.h"

namespace genpin {
namespace {

using onnx::NodeProto;
using Nodes = google::protobuf::RepeatedPtrField<NodeProto>;

// What is known of the names that a graph can see. A mend that is not needed would cost a copy, and keep
// the optimiser from fusing the operators around it.
struct Scope {
  // A subgraph's name hides an outer one.
  void Declare(const std::string& name, int32_t type) {
    floats.erase(name);
    constants.erase(name);
    if (IsFloat(static_cast<ONNXTensorElementDataType>(type))) floats.insert(name);
  }

  absl::flat_hash_set<std::string> floats;
  absl::flat_hash_set<std::string> constants;
};

void ImportMends(google::protobuf::RepeatedPtrField<onnx::OperatorSetIdProto>& imports) {
  onnx::OperatorSetIdProto& import = *imports.Add();
  import.set_domain(kMendDomain);
  import.set_version(1);
}

// Walks a model beside `typed`, its copy that has been through type inference.
class Mender {
 public:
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
      if (faulty && (node.op_type() == "Einsum" || !scope.floats.contains(node.input(0)))) {
        AddMended(std::move(node), scope, mended);
      } else {
        *mended.Add() = std::move(node);
      }
    }
    nodes.Swap(&mended);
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

  NodeProto& NewNode(const std::string& op, Nodes& nodes) {
    NodeProto& node = *nodes.Add();
    node.set_op_type(op);
    node.add_output(NewName());
    return node;
  }

  std::string NewName() { return absl::StrCat("genpin/", ++added_); }

  bool in_function_ = false;
  int added_ = 0;
};

}  // namespace

void AddMends(onnx::ModelProto& model) {
  onnx::ModelProto typed = model;
  // ONNX's inference crashes on a LabelEncoder whose input has no known type, so it is not shown any.
  ForEachNode(typed, [](NodeProto& node) {
    if (node.op_type() == "LabelEncoder") node.set_op_type("Unknown");
  });
  try {
    onnx::shape_inference::InferShapes(typed);
  } catch (const std::exception&) {
    typed = model;  // What has no known type is mended. ONNX Runtime judges whether the model is sound.
  }
  Mender().Mend(model, typed);
}

}  // namespace genpin
