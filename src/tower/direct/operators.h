// ONNX's operators from opset 13 on, as far as towers that pool a history and pass it through dense layers
// need them.
#pragma once

#include <onnx/onnx_pb.h>

#include <functional>
#include <span>

#include "tower/direct/tensor.h"

namespace genpin::direct {

// An optional one that is left out is null.
using Operands = std::span<const Tensor* const>;

// Returns false for all that ONNX Runtime is to judge, or does faster: shapes that do not fit, an index out
// of range, another type, or many rows in a product. A NaN is never turned into a number.
using Operator = std::function<bool(Operands in, Tensor& out, Scratch& scratch)>;

bool Identity(Operands in, Tensor& out, Scratch& scratch);

// Whether the node's operator reads that operand where it lies, if it is `in_table`. Any other must be
// copied.
bool ReadsInTable(const onnx::NodeProto& node, size_t operand);
// Does nothing unless it is. False if there is no room.
bool CopyFromTable(Tensor& tensor, Scratch& scratch);

// Null if it is not known, or one of its attributes is not. ONNX Runtime has accepted the node. Only the data
// of a Gather may be float16 or int8.
Operator OperatorFor(const onnx::NodeProto& node);

}  // namespace genpin::direct
