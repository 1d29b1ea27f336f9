// Keeps a table from being converted whole in every run, for a look-up of a few rows. The results are the
// same.
#pragma once

#include <onnx/onnx_pb.h>

#include <string>

#include "absl/container/flat_hash_set.h"

namespace genpin {

// Where a weight of the main graph is dequantised and then looked up, the rows are looked up first.
void LookUpBeforeDequantising(onnx::ModelProto& model);

// ONNX Runtime computes float16 in float32, and converts a table that is an input if its look-up stands among
// such operators. It leaves one alone that a Cast follows.
void CastAfterLookUps(onnx::ModelProto& model, const absl::flat_hash_set<std::string>& float16_tables);

}  // namespace genpin
