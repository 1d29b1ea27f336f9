#include "tower/graph/trained_weights.h"

#include <set>

#include "absl/crc/crc32c.h"
#include "base/sha256.h"
#include "base/zeros.h"

namespace genpin {
namespace {

// Quantising may change every row of a table in which few have moved.
void SketchRows(std::string_view bytes, pb::TowerWeights& table) {
  constexpr int64_t kSketchedRows = 256;
  const bool floats = table.type() == onnx::TensorProto::FLOAT || table.type() == onnx::TensorProto::FLOAT16;
  if (!floats || table.shape_size() != 2 || table.shape(0) < kSketchedRows) return;
  const size_t width = bytes.size() / table.shape(0);
  std::set<uint32_t> lowest;
  for (int64_t row = 0; row < table.shape(0); ++row) {
    const auto sum = static_cast<uint32_t>(absl::ComputeCrc32c(bytes.substr(row * width, width)));
    if (lowest.size() < kSketchedRows || sum < *lowest.rbegin()) lowest.insert(sum);
    if (lowest.size() > kSketchedRows) lowest.erase(*lowest.rbegin());
  }
  table.mutable_row_sketch()->Add(lowest.begin(), lowest.end());
}

}  // namespace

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

pb::TowerWeights DescribeWeights(const onnx::TensorProto& tensor, std::span<const std::byte> bytes,
                                 bool table) {
  constexpr size_t kDigits = 16;
  // Outside raw data, each narrow value has an int32 of its own.
  if (bytes.empty()) bytes = std::as_bytes(std::span(tensor.int32_data()));
  pb::TowerWeights weights;
  weights.set_type(tensor.data_type());
  *weights.mutable_shape() = tensor.dims();
  const std::string_view content(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  weights.set_digest(Sha256Of(content).substr(0, kDigits));
  weights.set_table(table);
  if (table) SketchRows(content, weights);
  weights.set_bytes(bytes.size());
  if (tensor.dims_size() > 0) weights.set_blank_bytes(BlankBytes(bytes, tensor.dims(0)));
  return weights;
}

}  // namespace genpin
