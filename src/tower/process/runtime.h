// A tower's graph in ONNX Runtime, with no notion of requests. Only a tower's own processes have one.
#pragma once

#include <onnxruntime_cxx_api.h>

#include <memory>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "genpin/internal/tower.pb.h"
#include "tower/graph/graph.h"

namespace genpin {

// It has no threads of its own, logs nothing, and reads no file once it is open.
class Runtime {
 public:
  // `expected` is as for Graph::Read.
  static absl::StatusOr<std::unique_ptr<Runtime>> Open(const Path& path, const FileRefs* expected);

  // Without the figures on memory.
  const pb::TowerOpened& description() const { return description_; }

  // Throws if the run fails.
  Ort::Value Run(std::vector<const char*> names, const std::vector<Ort::Value>& inputs,
                 const char* output) const;

 private:
  explicit Runtime(Graph graph);

  Graph graph_;
  pb::TowerOpened description_;
  Ort::Session session_{nullptr};
};

}  // namespace genpin
