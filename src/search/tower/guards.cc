#include "search/tower/guards.h"

#include <onnx/defs/attr_proto_util.h>
#include <onnx/defs/tensor_proto_util.h>
#include <onnx/shape_inference/implementation.h>

#include <algorithm>

#include "absl/container/flat_hash_map.h"
#include "absl/strings/str_cat.h"
#include "search/tower/complaints.h"
#include "search/tower/element_types.h"
#include "search/tower/empty_operands.h"
#include "search/tower/exact_integers.h"
#include "search/tower/graph.h"
#include "search/tower/guard_operators.h"

namespace genpin {
namespace {

using onnx::NodeProto;
using Nodes = google::protobuf::RepeatedPtrField<NodeProto>;

// What is known of the names that a graph can see. A guard that is not needed would cost a little time,
// and keep the optimiser from fusing the operators around it.
struct Scope {
  void Declare(const onnx::ValueInfoProto& value) {
    types[value.name()] = value.type().tensor_type().elem_type();
  }

  ONNXTensorElementDataType TypeOf(const std::string& name) const {
    const auto type = types.find(name);
    return static_cast<ONNXTensorElementDataType>(type == types.end() ? 0 : type->second);
  }

  bool MayBeWideInteger(const std::string& name) const {
    const ONNXTensorElementDataType type = TypeOf(name);
    return type == ONNX_TENSOR_ELEMENT_DATA_TYPE_UNDEFINED || type == ONNX_TENSOR_ELEMENT_DATA_TYPE_INT64 ||
           type == ONNX_TENSOR_ELEMENT_DATA_TYPE_UINT64;
  }

  bool IsSafeDivisor(const std::string& name) const {
    if (IsFloat(TypeOf(name))) return true;
    const auto constant = constants.find(name);
    if (constant == constants.end()) return false;
    const onnx::TensorProto& tensor = *constant->second;
    if (IsFloat(static_cast<ONNXTensorElementDataType>(tensor.data_type()))) return true;
    if (tensor.data_location() == onnx::TensorProto::EXTERNAL) return false;
    const auto safe = [](int64_t n) { return n != 0 && n != -1; };
    if (tensor.data_type() == onnx::TensorProto::INT64)
      return std::ranges::all_of(onnx::ParseData<int64_t>(&tensor), safe);
    return tensor.data_type() == onnx::TensorProto::INT32 &&
           std::ranges::all_of(onnx::ParseData<int32_t>(&tensor), safe);
  }

  absl::flat_hash_map<std::string, int32_t> types;
  absl::flat_hash_map<std::string, const onnx::TensorProto*> constants;
};

const onnx::AttributeProto* Attribute(const NodeProto& node, std::string_view name) {
  const auto found = std::ranges::find(node.attribute(), name, &onnx::AttributeProto::name);
  return found == node.attribute().end() ? nullptr : &*found;
}

// In a function, `value` may refer to an attribute of the caller.
void SetAxis(NodeProto& guard, const onnx::AttributeProto& value) {
  (*guard.add_attribute() = value).set_name("axis");
}

void ImportGuards(google::protobuf::RepeatedPtrField<onnx::OperatorSetIdProto>& imports) {
  onnx::OperatorSetIdProto& import = *imports.Add();
  import.set_domain(kGuardDomain);
  import.set_version(1);
}

// Walks a model beside `typed`, its copy that has been through type inference.
class Guarder {
 public:
  absl::Status Guard(onnx::ModelProto& model, const onnx::ModelProto& typed) && {
    Guard(*model.mutable_graph(), typed.graph(), {}, /*nested=*/false);
    ImportGuards(*model.mutable_opset_import());
    in_function_ = true;
    for (int i = 0; i < model.functions_size(); ++i) {
      onnx::FunctionProto& function = *model.mutable_functions(i);
      Guard(*function.mutable_node(), typed.functions(i).node(), {});
      for (int j = 0; j < function.attribute_proto_size(); ++j)
        Guard(*function.mutable_attribute_proto(j), typed.functions(i).attribute_proto(j), {});
      ImportGuards(*function.mutable_opset_import());
    }
    return complaints_.status();
  }

 private:
  void Guard(onnx::GraphProto& graph, const onnx::GraphProto& typed, Scope scope, bool nested) {
    for (const onnx::TensorProto& tensor : typed.initializer()) {
      scope.constants[tensor.name()] = &tensor;
      scope.types[tensor.name()] = tensor.data_type();
    }
    for (const onnx::ValueInfoProto& input : typed.input()) {
      // A subgraph's input hides an outer name. An initializer among the main graph's inputs is never fed.
      if (nested) scope.constants.erase(input.name());
      scope.Declare(input);
    }
    for (const onnx::ValueInfoProto& value : typed.value_info()) scope.Declare(value);
    Guard(*graph.mutable_node(), typed.node(), std::move(scope));
  }

  void Guard(onnx::AttributeProto& attribute, const onnx::AttributeProto& typed, const Scope& scope) {
    if (attribute.has_g()) Guard(*attribute.mutable_g(), typed.g(), scope, /*nested=*/true);
  }

  void Guard(Nodes& nodes, const Nodes& typed, Scope scope) {
    Nodes guarded;
    for (int i = 0; NodeProto& node : nodes) {
      const NodeProto& twin = typed[i++];
      if (const auto* value = Attribute(twin, "value");
          node.op_type() == "Constant" && value && value->has_t())
        for (const std::string& name : node.output()) scope.constants[name] = &value->t();
      for (int j = 0; j < node.attribute_size(); ++j)
        Guard(*node.mutable_attribute(j), twin.attribute(j), scope);
      if ((node.op_type() == "OneHot" || node.op_type() == "Einsum") && !node.input().empty() &&
          node.output_size() == 1) {
        AddTakingEmpty(std::move(node), scope, guarded);
        continue;
      }
      GuardInputs(node, scope, guarded);
      *guarded.Add() = std::move(node);
      if (twin.input_size() > 0 && scope.MayBeWideInteger(twin.input(0)))
        MendIntegers(*guarded.rbegin(), in_function_, guarded);
    }
    nodes.Swap(&guarded);
  }

  // These are the operators that experiments/tower_operators found to crash or hang ONNX Runtime 1.24.
  void GuardInputs(NodeProto& node, const Scope& scope, Nodes& before) {
    const auto varies = [&](int input) {
      return input < node.input_size() && !node.input(input).empty() &&
             !scope.constants.contains(node.input(input));
    };
    const auto guard = [&](const char* kind, int input, int context) -> NodeProto& {
      const std::string unguarded = node.input(input);
      NodeProto& added = Insert(kind, node.input(context), *node.mutable_input(input), before);
      // The result takes its type from this input.
      if (input == 0) node.set_input(0, Typed(added, unguarded, before).output(0));
      return added;
    };
    const auto guard_if_varying = [&](const char* kind, int input) {
      if (varies(input)) guard(kind, input, input);
    };
    const auto guard_by_shape = [&](const char* kind, int input, int context) {
      if (std::max(input, context) >= node.input_size() || node.input(input).empty()) return;
      NodeProto& shape = NewNode("Shape", node.input(context), before);
      Insert(kind, shape.output(0), *node.mutable_input(input), before);
    };
    const std::string& op = node.op_type();
    const bool contributed = node.domain() == "com.microsoft";
    if (op == "Div" || op == "Mod") {
      if (node.input_size() == 2 && !scope.IsSafeDivisor(node.input(1))) guard(kDivisorGuard, 1, 0);
    } else if (op == "Trilu") {
      guard_if_varying(kOffsetGuard, 1);
    } else if (op == "Pad") {
      const onnx::AttributeProto* mode = Attribute(node, "mode");
      if (mode != nullptr && mode->s() == "reflect" && node.input_size() >= 2) {
        NodeProto* sizes = &NewNode("Shape", node.input(0), before);
        if (node.input_size() == 4 && !node.input(3).empty()) {
          sizes = &NewNode("Gather", sizes->output(0), before);
          sizes->add_input(node.input(3));  // the axes
        }
        Insert(kReflectionGuard, sizes->output(0), *node.mutable_input(1), before);
      }
    } else if (contributed && (op == "Attention" || op == "QAttention" || op == "MultiHeadAttention")) {
      guard_if_varying(kCountGuard, op == "Attention" ? 3 : op == "QAttention" ? 5 : 4);  // the mask
      if (op == "MultiHeadAttention") guard_if_varying(kFilledGuard, 0);
    } else if (op == "Attention") {
      if (node.input_size() >= 3 && node.domain().empty()) guard(kValuesGuard, 2, 1);
    } else if (op == "GatherND") {
      const onnx::AttributeProto* batch_dims = Attribute(node, "batch_dims");
      if (node.input_size() == 2 && !node.input(1).empty() && (varies(0) || batch_dims != nullptr)) {
        guard_by_shape(kIndicesGuard, 1, 0);
        if (batch_dims != nullptr) SetAxis(*before.rbegin(), *batch_dims);
      }
    } else if (op == "RotaryEmbedding") {
      guard_by_shape(kRowsGuard, contributed ? 1 : 3, 2);  // the positions, and a table of angles
    } else if (op == "RNN" || op == "GRU" || op == "LSTM" || op == "DynamicQuantizeLSTM" ||
               op == "InstanceNormalization" || op == "LRN" || op == "DFT") {
      guard_if_varying(kFilledGuard, 0);
    } else if (op == "Conv" || op == "FusedConv" || op == "ConvInteger" || op == "SkipLayerNormalization" ||
               op == "SkipSimplifiedLayerNormalization") {
      guard_if_varying(kFilledGuard, 1);
    } else if (op == "ConvTranspose" || op == "ConvTransposeWithDynamicPads") {
      for (const int input : {0, 1}) guard_if_varying(kFilledGuard, input);
    } else if (op == "LpNormalization" && varies(0)) {
      const onnx::AttributeProto* axis = Attribute(node, "axis");
      SetAxis(guard(kFilledGuard, 0, 0), axis != nullptr ? *axis : onnx::MakeAttribute("axis", int64_t{-1}));
    } else if (op == "Loop") {
      for (onnx::AttributeProto& attribute : *node.mutable_attribute()) {
        if (attribute.has_g()) GuardTurns(*attribute.mutable_g());
      }
    } else if ((op == "MaxUnpool" && varies(1)) || (op == "GroupQueryAttention" && varies(5))) {
      complaints_.Add(
          "a request could crash its operator %s, which trusts its indices; export it without that", op);
    }
  }

  // See empty_operands.h.
  void AddTakingEmpty(NodeProto node, const Scope& scope, Nodes& nodes) {
    std::vector<std::string> shapes;
    for (int i = 0; i < (node.op_type() == "Einsum" ? node.input_size() : 1); ++i) {
      const std::string operand = node.input(i);
      shapes.push_back(NewNode("Shape", operand, nodes).output(0));
      if (scope.constants.contains(operand)) continue;
      NodeProto& filled = NewNode(kFillEmpty, operand, nodes);
      filled.set_domain(kGuardDomain);
      node.set_input(i, Typed(filled, operand, nodes).output(0));
    }
    const std::string output = std::exchange(*node.mutable_output(0), absl::StrCat("genpin/", ++added_));
    *nodes.Add() = node;
    NodeProto& restored = NewNode(kRestoreEmpty, node.output(0), nodes);
    restored.set_domain(kGuardDomain);
    restored.mutable_input()->Add(shapes.begin(), shapes.end());
    *restored.mutable_attribute() = node.attribute();
    Typed(restored, node.output(0), nodes).set_output(0, output);
  }

  // The node that gives the output of `ours` the type of `like`. In a function, the runtime infers no type
  // through our operators.
  NodeProto& Typed(NodeProto& ours, const std::string& like, Nodes& nodes) {
    if (!in_function_) return ours;
    NodeProto& typed = NewNode("CastLike", ours.output(0), nodes);
    typed.add_input(like);
    return typed;
  }

  // A body need not allocate. Its incoming condition, as the context, keeps the guard from being folded away.
  void GuardTurns(onnx::GraphProto& body) {
    if (body.input_size() < 2 || body.output().empty()) return;
    Insert(kTurnGuard, body.input(1).name(), *body.mutable_output(0)->mutable_name(), *body.mutable_node());
  }

  NodeProto& NewNode(const char* op, const std::string& input, Nodes& nodes) {
    NodeProto& node = *nodes.Add();
    node.set_op_type(op);
    node.set_name(absl::StrCat("genpin/", ++added_));
    node.add_input(input);
    node.add_output(node.name());
    return node;
  }

  // Renames `value` to the guard's output.
  NodeProto& Insert(const char* kind, const std::string& context, std::string& value, Nodes& nodes) {
    NodeProto& guard = NewNode(kind, context, nodes);
    guard.set_domain(kGuardDomain);
    guard.add_input(std::exchange(value, guard.output(0)));
    return guard;
  }

  bool in_function_ = false;
  int added_ = 0;
  Complaints complaints_;
};

}  // namespace

absl::Status AddGuards(onnx::ModelProto& model) {
  onnx::ModelProto typed = model;
  // ONNX's inference crashes on a LabelEncoder whose input has no known type, so it is not shown any.
  ForEachNode(typed, [](NodeProto& node) {
    if (node.op_type() == "LabelEncoder") node.set_op_type("Unknown");
  });
  try {
    onnx::shape_inference::InferShapes(typed);
  } catch (const std::exception&) {
    typed = model;  // What has no known type is guarded. ONNX Runtime judges whether the model is sound.
  }
  return Guarder().Guard(model, typed);
}

}  // namespace genpin
