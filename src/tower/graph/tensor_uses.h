// What a graph uses its initializers and constants for, which their values do not tell.
#pragma once

#include <onnx/onnx_pb.h>

#include "absl/container/flat_hash_set.h"

namespace genpin {

// Those that values are only compared with or clipped to.
absl::flat_hash_set<const onnx::TensorProto*> FindBounds(onnx::ModelProto& model);

// Those of integers that say what to look up, and are never taken for amounts.
absl::flat_hash_set<const onnx::TensorProto*> FindIndices(onnx::ModelProto& model);

}  // namespace genpin
