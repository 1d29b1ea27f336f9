// A tower's graph in ONNX Runtime, with no notion of requests.
#pragma once

#include <onnxruntime_cxx_api.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "search/tower/graph.h"

namespace genpin {

// An input or an output.
struct Port {
  ONNXTensorElementDataType type = ONNX_TENSOR_ELEMENT_DATA_TYPE_UNDEFINED;
  std::vector<int64_t> shape;  // -1 for a free size; empty if undeclared
  std::vector<std::string> axis_names;
};
using PortsByName = std::map<std::string, Port>;

// Thread-safe. It has no threads of its own, logs only crashes, and reads no file once it is open.
class TowerSession {
 public:
  // `expected` is as for Graph::Read.
  static absl::StatusOr<std::shared_ptr<const TowerSession>> Open(const Path& path, const FileRefs* expected);

  const PortsByName& inputs() const { return inputs_; }
  const PortsByName& outputs() const { return outputs_; }
  // Empty if the graph has no such entry.
  std::string Metadata(const std::string& key) const;
  const std::vector<std::string>& files() const { return graph_.files; }
  const std::vector<std::string>& not_finite() const { return graph_.not_finite; }
  // Whether it takes a scale from all the values of a batch, so that they move each other's results.
  bool quantises_dynamically() const { return quantises_dynamically_; }

  // Throws if the run fails or crashes. Needs a RunBudget, whose allocator `inputs` should come from.
  Ort::Value Run(std::vector<const char*> names, const std::vector<Ort::Value>& inputs,
                 const char* output) const;

 private:
  explicit TowerSession(Graph graph);

  Graph graph_;
  PortsByName inputs_;
  PortsByName outputs_;
  std::map<std::string, std::string> metadata_;
  bool quantises_dynamically_ = false;
  Ort::Session session_{nullptr};
};

}  // namespace genpin
