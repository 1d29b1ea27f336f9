// ONNX Runtime 1.24 gets some operators wrong for large 64-bit integers, so that a tower would look up the
// wrong row for an id. Min, Max, Clip, Sign, ReduceMin and ReduceMax compare the low halves as signed on x86,
// and Mod<fmod=1>, Pow and Shrink go through floats. An operator of ours follows each, and works the result
// out again. It passes on results of other types, so the type need not be known when the graph is loaded.
#pragma once

#include <onnx/onnx_pb.h>
#include <onnxruntime_cxx_api.h>

namespace genpin {

// If `node` is such an operator, renames its output, and adds nodes to `after` that give the exact one.
void MendIntegers(onnx::NodeProto& node, bool in_function,
                  google::protobuf::RepeatedPtrField<onnx::NodeProto>& after);

// Adds the operators of those nodes.
void AddExactOperators(Ort::CustomOpDomain& domain);

}  // namespace genpin
