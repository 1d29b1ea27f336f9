#include "search/tower/int64_bounds.h"

#include <string>
#include <vector>

#include "absl/strings/str_cat.h"

namespace genpin {

void MendInt64Bounds(onnx::NodeProto& node, google::protobuf::RepeatedPtrField<onnx::NodeProto>& before) {
  const std::string& op = node.op_type();
  if ((op != "Min" && op != "Max" && op != "Clip") || node.output_size() != 1) return;
  const auto add = [&](const char* type, const std::vector<std::string>& inputs) {
    onnx::NodeProto& added = *before.Add();
    added.set_op_type(type);
    added.mutable_input()->Add(inputs.begin(), inputs.end());
    added.add_output(absl::StrCat("genpin/", node.output(0), "/", before.size()));
    return added.output(0);
  };
  std::string value = node.input(0);
  for (int i = 1; i < node.input_size(); ++i) {
    const std::string& bound = node.input(i);
    if (bound.empty()) continue;
    const bool lower = op == "Max" || (op == "Clip" && i == 1);
    value = add("Where", {add(lower ? "Less" : "Greater", {value, bound}), bound, value});
  }
  node.set_op_type("Identity");
  node.clear_input();
  node.add_input(value);
}

}  // namespace genpin
