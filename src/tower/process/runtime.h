// A tower's graph in ONNX Runtime, with no notion of requests. Only a tower's own processes have one.
#pragma once

#include <onnxruntime_cxx_api.h>

#include <memory>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "genpin/internal/tower.pb.h"
#include "tower/direct/direct_graph.h"
#include "tower/graph/graph.h"

namespace genpin {

// It has no threads of its own, logs nothing, and reads no file once it is open.
class Runtime {
 public:
  // `expected` is as for Graph::Read.
  static absl::StatusOr<std::unique_ptr<Runtime>> Open(const Path& path, const FileRefs* expected);

  // Without the figures on memory.
  const pb::TowerOpened& description() const { return description_; }

  // Sets the shape and the values of `result`. Throws if the run fails. One run at a time.
  void Run(std::vector<const char*> names, const std::vector<Ort::Value>& inputs, const char* output,
           pb::TowerResult& result) const;

  // The two ways of which that takes the first that works.
  bool RunDirectly(std::span<const char* const> names, const std::vector<Ort::Value>& inputs,
                   const char* output, pb::TowerResult& result) const;
  void RunInSession(std::vector<const char*> names, const std::vector<Ort::Value>& inputs, const char* output,
                    pb::TowerResult& result) const;

 private:
  // `graph` has its mends.
  explicit Runtime(Graph graph);

  Graph graph_;
  pb::TowerOpened description_;
  Ort::Session session_{nullptr};
  std::unique_ptr<DirectGraph> direct_;  // may be null
};

}  // namespace genpin
