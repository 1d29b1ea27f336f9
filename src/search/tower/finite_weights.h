#pragma once

#include <onnx/onnx_pb.h>

#include <cstddef>
#include <span>

#include "absl/container/flat_hash_set.h"

namespace genpin {

// The initializers and constants that values are only compared with or clipped to.
absl::flat_hash_set<const onnx::TensorProto*> FindBounds(onnx::ModelProto& model);

// False if training left NaN or infinite values in the tensor, whose content is `bytes` unless that is
// empty. Those that authors write on purpose pass: a single value, a mask, the ends of sorted
// edges, and any infinity in a `bound`.
bool HasFiniteWeights(const onnx::TensorProto& tensor, std::span<const std::byte> bytes, bool bound);

}  // namespace genpin
