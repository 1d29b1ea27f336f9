// The tensors that an ONNX graph keeps in files of their own.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"

namespace genpin {

struct ExternalTensor {
  std::string name;
  std::string file;  // relative to the graph's directory, and inside it
  uint64_t offset = 0;
  uint64_t bytes = 0;  // 0 if the graph does not say
  int32_t type = 0;    // an ONNX element type
  std::vector<int64_t> shape;
  bool table = false;  // an initializer of the main graph that is only gathered from
};

// Fails if `graph` is not ONNX, or if a file is missing, too short or outside the graph's directory.
absl::StatusOr<std::vector<ExternalTensor>> FindExternalTensors(const Path& graph);

}  // namespace genpin
