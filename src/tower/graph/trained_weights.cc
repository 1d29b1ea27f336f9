#include "tower/graph/trained_weights.h"

#include "base/sha256.h"
#include "base/zeros.h"

namespace genpin {

bool IsTrained(const onnx::TensorProto& tensor) {
  using Tensor = onnx::TensorProto;
  switch (tensor.data_type()) {
    case Tensor::BOOL:
    case Tensor::STRING:
    case Tensor::INT32:
    case Tensor::UINT32:
    case Tensor::INT64:
    case Tensor::UINT64:
      return false;
    case Tensor::INT8:
    case Tensor::UINT8:
    case Tensor::INT16:
    case Tensor::UINT16:
      return tensor.dims_size() > 1;
    default:
      return true;
  }
}

pb::TowerWeights DescribeWeights(const onnx::TensorProto& tensor, std::span<const std::byte> bytes) {
  constexpr size_t kDigits = 16;
  // Outside raw data, each narrow value has an int32 of its own.
  if (bytes.empty()) bytes = std::as_bytes(std::span(tensor.int32_data()));
  pb::TowerWeights weights;
  weights.set_type(tensor.data_type());
  *weights.mutable_shape() = tensor.dims();
  const std::string_view content(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  weights.set_digest(Sha256Of(content).substr(0, kDigits));
  weights.set_bytes(bytes.size());
  if (tensor.dims_size() > 0) weights.set_blank_bytes(BlankBytes(bytes, tensor.dims(0)));
  return weights;
}

}  // namespace genpin
