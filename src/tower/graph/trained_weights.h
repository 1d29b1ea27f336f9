// What tells one checkpoint's tower from another's, and a whole one from one that was not written to its end.
#pragma once

#include <onnx/onnx_pb.h>

#include <cstddef>
#include <span>

#include "genpin/internal/manifest.pb.h"

namespace genpin {

// Floats, and quantised matrices. Other tensors hold sizes, masks and maps from ids, in which 0 is a value.
bool IsTrained(const onnx::TensorProto& tensor);

// The tensor's content is `bytes`, unless that is empty.
pb::TowerWeights DescribeWeights(const onnx::TensorProto& tensor, std::span<const std::byte> bytes);

}  // namespace genpin
