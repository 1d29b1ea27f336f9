// A tower's ONNX graph and weights, in memory that nothing on the disk can change.
#pragma once

#include <onnx/onnx_pb.h>
#include <onnxruntime_cxx_api.h>

#include <span>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "base/file.h"
#include "base/pages.h"
#include "genpin/internal/manifest.pb.h"

namespace genpin {

using FileRefs = google::protobuf::RepeatedPtrField<pb::FileRef>;

// Tensors that point into memory of ours.
struct NamedTensors {
  std::vector<std::string> names;
  std::vector<Ort::Value> values;
};

struct Graph {
  // With `expected`, a manifest's tower files, any other content is DATA_LOSS. Without, the files are
  // an export's: they must lie in the graph's directory, and the last three fields are filled in.
  static absl::StatusOr<Graph> Read(const Path& path, const FileRefs* expected);

  // Frees everything but `tables`.
  void KeepOnlyTables();

  onnx::ModelProto model;  // holds the small weights, and needs no file
  // Large weights that are only looked up. They are inputs of `model`, which is the one way to give
  // ONNX Runtime a tensor that it neither copies nor maps.
  NamedTensors tables;
  NamedTensors weights;  // the other large ones, which are external in `model`
  std::vector<Pages> memory;
  FileRefs files;                       // as they were read, the graph first
  std::vector<std::string> not_finite;  // names of weights
  std::vector<pb::TowerWeights> trained;
};

// Visits the main graph and then its subgraphs, but none in a function.
void ForEachGraph(onnx::ModelProto& model, absl::FunctionRef<void(onnx::GraphProto&)> visit);
// Visits every node, also those in subgraphs and functions.
void ForEachNode(onnx::ModelProto& model, absl::FunctionRef<void(onnx::NodeProto&)> visit);

}  // namespace genpin
