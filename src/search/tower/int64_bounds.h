// On x86, ONNX Runtime 1.24 compares the low halves of int64 values as signed in Min, Max and Clip. A tower
// that clamps ids would fail on those from 2^31 to 2^32, or look up the wrong row.
#pragma once

#include <onnx/onnx_pb.h>

namespace genpin {

// If `node`, whose inputs are int64, is one of those operators, adds nodes that give its result to
// `before`, and turns it into an Identity.
void MendInt64Bounds(onnx::NodeProto& node, google::protobuf::RepeatedPtrField<onnx::NodeProto>& before);

}  // namespace genpin
