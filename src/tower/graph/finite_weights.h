#pragma once

#include <onnx/onnx_pb.h>

#include <cstddef>
#include <span>

namespace genpin {

// False if training left NaN or infinite values in the tensor, whose content is `bytes` unless that is
// empty. Those that authors write on purpose pass: a single value, a mask, the ends of sorted
// edges, and any infinity in a `bound`.
bool HasFiniteWeights(const onnx::TensorProto& tensor, std::span<const std::byte> bytes, bool bound);

}  // namespace genpin
