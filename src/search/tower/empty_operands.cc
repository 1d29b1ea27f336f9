#include "search/tower/empty_operands.h"

#include <algorithm>
#include <cstring>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"

namespace genpin {
namespace {

using Shape = std::vector<int64_t>;

// The letter of each axis of an Einsum's term. Those under "..." count down from -1, from the right.
std::vector<int> Labels(std::string_view term, size_t rank) {
  const std::pair<std::string_view, std::string_view> around = absl::StrSplit(term, "...");
  std::vector<int> labels(around.first.begin(), around.first.end());
  for (auto left = static_cast<int>(rank - around.first.size() - around.second.size()); left > 0; --left)
    labels.push_back(-left);
  labels.insert(labels.end(), around.second.begin(), around.second.end());
  return labels;
}

// An equation without an arrow gives the letters that occur once, in their order in ASCII.
std::string ImpliedOutput(std::string_view operands) {
  std::string output = "...";
  for (char letter = 'A'; letter <= 'z'; ++letter) {
    if (absl::ascii_isalpha(letter) && std::ranges::count(operands, letter) == 1) output += letter;
  }
  return output;
}

// The runtime has checked the equation against the ranks by now.
Shape OfEinsum(std::string equation, std::span<const Shape> operands, Shape filled) {
  std::erase(equation, ' ');
  const std::vector<std::string> sides = absl::StrSplit(equation, "->");
  const std::vector<std::string> terms = absl::StrSplit(sides[0], ',');
  std::set<int> empty;
  for (size_t i = 0; i < operands.size(); ++i) {
    const std::vector<int> labels = Labels(terms.at(i), operands[i].size());
    for (size_t axis = 0; axis < operands[i].size(); ++axis) {
      if (operands[i][axis] == 0) empty.insert(labels.at(axis));
    }
  }
  const std::vector<int> labels =
      Labels(sides.size() > 1 ? sides[1] : ImpliedOutput(sides[0]), filled.size());
  for (size_t axis = 0; axis < filled.size(); ++axis) {
    if (empty.contains(labels.at(axis))) filled[axis] = 0;
  }
  return filled;
}

Shape OfOneHot(int64_t axis, Shape indices, const Shape& filled) {
  if (axis < 0) axis += std::ssize(filled);
  indices.insert(indices.begin() + axis, filled.at(axis));
  return indices;
}

struct Kernel {
  OrtStatusPtr ComputeV2(OrtKernelContext* call) const try {
    const Ort::KernelContext tensors(call);
    const Ort::ConstValue value = tensors.GetInput(0);
    Shape shape = value.GetTensorTypeAndShapeInfo().GetShape();
    std::vector<Shape> operands;
    for (size_t i = 1; i < tensors.GetInputCount(); ++i) {
      const Ort::ConstValue sizes = tensors.GetInput(i);
      const auto* first = sizes.GetTensorData<int64_t>();
      operands.emplace_back(first, first + sizes.GetTensorTypeAndShapeInfo().GetElementCount());
    }
    if (operands.empty()) {
      std::ranges::replace(shape, 0, 1);
    } else if (std::ranges::any_of(operands,
                                   [](const Shape& one) { return std::ranges::count(one, 0) > 0; })) {
      shape = equation ? OfEinsum(*equation, operands, shape) : OfOneHot(axis, operands[0], shape);
    }
    Ort::UnownedValue output = tensors.GetOutput(0, shape);
    const size_t bytes = output.GetTensorSizeInBytes();
    if (bytes == 0) return nullptr;
    if (bytes == value.GetTensorSizeInBytes()) {
      std::memcpy(output.GetTensorMutableRawData(), value.GetTensorRawData(), bytes);
    } else {
      std::memset(output.GetTensorMutableRawData(), 0, bytes);
    }
    return nullptr;
  } catch (const std::exception& error) {
    return Ort::Status(error).release();
  }

  std::optional<std::string> equation;
  int64_t axis = -1;
};

class Operator : public Ort::CustomOpBase<Operator, Kernel, /*WithStatus=*/true> {
 public:
  Operator(const char* name, bool takes_shapes) : name_(name), takes_shapes_(takes_shapes) {}

  const char* GetName() const { return name_; }
  size_t GetInputTypeCount() const { return takes_shapes_ ? 2 : 1; }
  static size_t GetOutputTypeCount() { return 1; }
  static auto GetInputCharacteristic(size_t input) {
    return input == 0 ? INPUT_OUTPUT_REQUIRED : INPUT_OUTPUT_VARIADIC;
  }
  static ONNXTensorElementDataType GetInputType(size_t input) {
    return input == 0 ? ONNX_TENSOR_ELEMENT_DATA_TYPE_UNDEFINED : ONNX_TENSOR_ELEMENT_DATA_TYPE_INT64;
  }
  static ONNXTensorElementDataType GetOutputType(size_t) { return ONNX_TENSOR_ELEMENT_DATA_TYPE_UNDEFINED; }

  static OrtStatusPtr CreateKernelV2(const OrtApi& api, const OrtKernelInfo* info, void** kernel) {
    auto* made = new Kernel;
    const Ort::Status optional(api.KernelInfoGetAttribute_int64(info, "axis", &made->axis));
    size_t length = 0;
    if (Ort::Status(api.KernelInfoGetAttribute_string(info, "equation", nullptr, &length)).IsOK())
      made->equation = Ort::ConstKernelInfo(info).GetAttribute<std::string>("equation");
    *kernel = made;
    return nullptr;
  }

 private:
  const char* name_;
  bool takes_shapes_;
};

}  // namespace

void AddEmptyOperators(Ort::CustomOpDomain& domain) {
  domain.Add(new Operator(kFillEmpty, /*takes_shapes=*/false));
  domain.Add(new Operator(kRestoreEmpty, /*takes_shapes=*/true));
}

}  // namespace genpin
