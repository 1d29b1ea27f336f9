// Runs a small tower without ONNX Runtime, whose overhead for each run and operator is then most of its time.
// See journal/small-towers.md.
#pragma once

#include <deque>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "tower/direct/operators.h"
#include "tower/graph/graph.h"

namespace genpin {

// One run at a time.
class DirectGraph {
 public:
  // Of a model without its tables. A larger one spends its time on arithmetic.
  static constexpr size_t kMostModelBytes = 2 << 20;

  // Null if the model has anything that operators.h does not know. ONNX Runtime has accepted it, and `tables`
  // outlive the result.
  static std::unique_ptr<DirectGraph> Compile(const onnx::ModelProto& model, const NamedTensors& tables);

  // Floats, until the next run. Null if ONNX Runtime must take this run.
  const direct::Tensor* Run(std::span<const char* const> names, std::span<const Ort::Value> inputs,
                            std::string_view output);

 private:
  struct Value {
    direct::Tensor tensor;
    // It is held in a wider type than the graph gives it, so arithmetic would round or overflow otherwise.
    bool widened = false;
    bool fits_half = false;
  };
  struct Step {
    direct::Operator apply;
    std::vector<const direct::Tensor*> operands;
    direct::Tensor* result;
    std::vector<direct::Tensor*> to_copy;  // those that it cannot read in a table
  };

  explicit DirectGraph(size_t model_bytes);

  Value& Declare(const std::string& name);
  bool AddTable(const std::string& name, const Ort::Value& table);
  bool AddConstant(const std::string& name, const onnx::TensorProto& constant);
  bool AddNode(const onnx::NodeProto& node);
  bool Bind(direct::Tensor& tensor, const Ort::Value& input);

  std::deque<Value> values_;
  absl::flat_hash_map<std::string, Value*> named_;
  absl::flat_hash_map<std::string, Value*> inputs_;
  std::vector<Step> steps_;
  direct::Scratch constants_;
  direct::Scratch scratch_;
};

}  // namespace genpin
