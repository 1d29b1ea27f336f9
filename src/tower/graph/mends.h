// Where ONNX Runtime 1.32 does not give what ONNX defines, operators of ours do. It takes integer powers,
// sums and products through doubles, so that a tower would look up the wrong row for a hashed id. And its
// Einsum crashes on an empty tensor, as a feature with no values gives. Products of unsigned and signed bytes
// saturate on x86 without VNNI, so signed weights are made unsigned. See journal/tower-guards.md.
#pragma once

#include <onnx/onnx_pb.h>

namespace genpin {

// The session then needs MendOperators().
void AddMends(onnx::ModelProto& model);

}  // namespace genpin
