// ONNX Runtime's operators trust some of their inputs, and crash or never end on values that a request can
// cause. A guard is an operator of ours that passes such an input on, or fails the run.
#pragma once

#include <onnx/onnx_pb.h>

#include "absl/status/status.h"

namespace genpin {

// Also applies MendIntegers. The session then needs GuardOperators(). Fails if the model has such an
// operator that no guard suits.
absl::Status AddGuards(onnx::ModelProto& model);

}  // namespace genpin
