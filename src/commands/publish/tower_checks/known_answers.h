// What a manifest says that its tower answers. The manifest is stored and copied to every node, so the
// requests are made up: items of the catalog, and constants for the features that the tower reads.
#pragma once

#include <onnx/onnx_pb.h>

#include <span>
#include <string>
#include <vector>

#include "genpin/internal/manifest.pb.h"
#include "genpin/internal/publishing.pb.h"
#include "tower/tower.h"

namespace genpin {

// Values to try for a feature of which the tower takes neither 0 nor 1. None is from a request.
struct StandIns {
  std::vector<double> numbers;
  std::vector<std::string> strings;
};
// The graph's own constants, which its limits are likely to be among, and round numbers of every size.
StandIns StandInsFor(onnx::ModelProto& model);

// No value of `sample` is kept. Leaves out requests that the tower fails on, and fails if none is left.
absl::Status AddKnownAnswers(const Tower& tower, const StandIns& stand_ins, const pb::VectorSketch& catalog,
                             std::span<const v1::CandidatesRequest> sample, pb::Manifest& manifest);

}  // namespace genpin
