#include "commands/publish/batching/batch_proof.h"

#include <algorithm>
#include <map>
#include <set>

#include "absl/status/statusor.h"
#include "absl/strings/str_format.h"
#include "base/status.h"
#include "commands/publish/batching/batch_step.h"

namespace genpin {
namespace {

using batch::Size;
using batch::Value;

const auto& AxesOf(const onnx::ValueInfoProto& input) { return input.type().tensor_type().shape().dim(); }

// Takes no shape from the graph but those of its inputs and weights, as the runtime enforces no other.
class Proof {
 public:
  Proof(const Graph& graph, const pb::TowerPorts& ports)
      : graph_(graph),
        by_view_{ports.ids_input(), ports.weights_input(), ports.mask_input(), ports.padding_mask_input()} {
    for (const onnx::OperatorSetIdProto& import : graph.model.opset_import()) {
      if (import.domain().empty() || import.domain() == "ai.onnx") opset_ = import.version();
    }
    for (const onnx::ValueInfoProto& input : graph.model.graph().input()) {
      const auto& axes = AxesOf(input);
      const bool history = by_view_.contains(input.name());
      if (!axes.empty() && axes[0].dim_value() > 0 && (history || input.name() == ports.length_input()))
        users_ = {axes[0].dim_value()};
      if (axes.size() == 2 && axes[1].dim_value() > 0 && history) views_ = {axes[1].dim_value()};
    }
    by_view_.insert(ports.view_features().begin(), ports.view_features().end());
  }

  absl::Status Reaches(const std::string& output) && {
    const onnx::GraphProto& graph = graph_.model.graph();
    for (const onnx::TensorProto& tensor : graph.initializer())
      values_[tensor.name()] = batch::ValueOf(tensor);
    for (const onnx::ValueInfoProto& input : graph.input()) AddInput(input);
    for (const onnx::NodeProto& node : graph.node()) {
      const absl::StatusOr<std::vector<Value>> outputs = Follow(node);
      for (size_t i = 0; const std::string& name : node.output()) {
        if (outputs.ok() && i < outputs->size()) {
          values_[name] = (*outputs)[i++];
        } else {
          values_[name] = outputs.ok() ? Unproved(node) : outputs.status();
        }
      }
    }
    ASSIGN_OR_RETURN(const Value* const result, Find(output));
    if (result->places == Value::kNone && !result->shape.empty() &&
        result->shape[0] == batch::Axis{users_, Size()})
      return absl::OkStatus();
    return Unproved("its output " + output);
  }

 private:
  static absl::Status Unproved(std::string_view what) {
    return absl::FailedPreconditionError(absl::StrCat("nothing proves that ", what, " keeps users apart"));
  }
  static absl::Status Unproved(const onnx::NodeProto& node) {
    return Unproved(absl::StrFormat("the %s that gives \"%s\"", node.op_type(),
                                    node.output().empty() ? "" : node.output(0)));
  }

  absl::StatusOr<const Value*> Find(const std::string& name) const {
    const auto found = values_.find(name);
    if (found == values_.end()) return Unproved(absl::StrFormat("\"%s\"", name));
    RETURN_IF_ERROR(found->second.status());
    return &*found->second;
  }

  void AddInput(const onnx::ValueInfoProto& input) {
    const std::string& name = input.name();
    const auto& axes = AxesOf(input);
    const bool table = std::ranges::count(graph_.tables.names, name) > 0;
    const bool has_default = values_.contains(name);
    // As Signature decides it, one with a default is a weight if it cannot hold a row for each request.
    if (has_default && (axes.empty() || (axes[0].dim_value() > 0 && !users_.is(axes[0].dim_value())))) return;
    if (has_default || axes.empty()) {
      values_[name] = Unproved("its input " + name);
      return;
    }
    Value value;
    for (const onnx::TensorShapeProto::Dimension& axis : axes) {
      const bool views = value.shape.size() == 1 && by_view_.contains(name);
      value.shape.push_back({axis.dim_value() > 0 ? Size{axis.dim_value()} : views ? views_ : Size::Any()});
    }
    if (!table) value.shape[0] = {users_, Size()};
    values_[name] = std::move(value);
  }

  absl::StatusOr<std::vector<Value>> Follow(const onnx::NodeProto& node) const try {
    std::vector<const Value*> inputs;
    for (const std::string& name : node.input()) {
      ASSIGN_OR_RETURN(inputs.emplace_back(), name.empty() ? nullptr : Find(name));
    }
    batch::Require(node.domain().empty() || node.domain() == "ai.onnx" || node.domain() == "ai.onnx.ml");
    batch::Step step(node, std::move(inputs), opset_, users_);
    return batch::Apply(step);
  } catch (const std::exception&) {
    return Unproved(node);
  }

  const Graph& graph_;
  std::set<std::string> by_view_;
  int64_t opset_ = 0;
  Size users_ = {1, {Size::kUsers}};
  Size views_ = {1, {Size::kViews}};
  std::map<std::string, absl::StatusOr<Value>> values_;
};

}  // namespace

absl::Status ProveUsersApart(const Graph& graph, const pb::TowerPorts& ports) try {
  return Proof(graph, ports).Reaches(ports.output());
} catch (const std::exception&) {
  return absl::FailedPreconditionError("one of its weights has an impossible shape");
}

}  // namespace genpin
