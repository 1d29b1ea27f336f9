// Where ONNX Runtime 1.32 does not give what ONNX defines, operators of ours do. It takes integer powers,
// sums and products through doubles, so that a tower would look up the wrong row for a hashed id. And its
// Einsum crashes on an empty tensor, as a feature with no values gives. See journal/tower-guards.md.
#pragma once

#include <onnx/onnx_pb.h>

namespace genpin {

// The session then needs MendOperators().
void AddMends(onnx::ModelProto& model);

}  // namespace genpin
