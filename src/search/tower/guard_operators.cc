#include "search/tower/guard_operators.h"

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <limits>
#include <optional>
#include <span>
#include <vector>

#include "search/tower/arena.h"
#include "search/tower/element_types.h"
#include "search/tower/empty_operands.h"
#include "search/tower/exact_integers.h"

namespace genpin {
namespace {

// More than any axis of a tensor within an Arena, and a few of them still add up in an int32.
constexpr int64_t kLongest = Arena::kPoolBytes;

struct Guarded {
  Ort::ConstValue context;
  Ort::ConstValue value;
  std::optional<int64_t> axis;
};

size_t Count(Ort::ConstValue tensor) { return tensor.GetTensorTypeAndShapeInfo().GetElementCount(); }

// False for a tensor of floats.
template <typename Test>
bool AnyInteger(Ort::ConstValue tensor, Test test) {
  bool found = false;
  WithElementType(tensor.GetTensorTypeAndShapeInfo().GetElementType(), [&]<typename T>(T) {
    if constexpr (std::is_integral_v<T> && !std::is_same_v<T, bool>)
      found = std::ranges::any_of(std::span(tensor.GetTensorData<T>(), Count(tensor)), test);
  });
  return found;
}

// Each returns what is wrong, or null.
using Check = const char* (*)(const Guarded&);

const char* CheckDivisor(const Guarded& in) {
  if (Count(in.context) > 0 && AnyInteger(in.value, [](auto n) { return n == 0; }))
    return "integer division by zero";
  const bool overflows =
      AnyInteger(in.value, [](auto n) { return std::cmp_equal(n, -1); }) &&
      AnyInteger(in.context, []<typename T>(T n) { return n == std::numeric_limits<T>::min(); });
  return overflows ? "integer division overflows" : nullptr;
}

template <int64_t kLeast>
const char* CheckRange(const Guarded& in) {
  const auto outside = [](auto n) { return std::cmp_less(n, kLeast) || std::cmp_greater(n, kLongest); };
  return AnyInteger(in.value, outside) ? "a length or an offset is out of range" : nullptr;
}

const char* CheckFilled(const Guarded& in) {
  if (Count(in.value) > 0) return nullptr;
  const std::vector<int64_t> shape = in.value.GetTensorTypeAndShapeInfo().GetShape();
  if (in.axis && shape.at(*in.axis < 0 ? *in.axis + shape.size() : *in.axis) > 0) return nullptr;
  return "an operator that needs values got an empty tensor";
}

std::span<const int64_t> ContextShape(const Guarded& in) {
  return {in.context.GetTensorData<int64_t>(), Count(in.context)};
}

const char* CheckIndices(const Guarded& in) {
  const std::span<const int64_t> data = ContextShape(in);
  const std::vector<int64_t> indices = in.value.GetTensorTypeAndShapeInfo().GetShape();
  const auto batch_axes = static_cast<size_t>(in.axis.value_or(0));
  if (batch_axes > std::min(data.size(), indices.size()) ||
      !std::ranges::equal(data.first(batch_axes), std::span(indices).first(batch_axes)))
    return "the batch axes of a look-up's data and indices differ";
  const bool empty = std::ranges::count(data, 0) > 0;
  return empty && Count(in.value) > 0 ? "a look-up in an empty tensor" : nullptr;
}

const char* CheckValues(const Guarded& in) {
  const std::vector<int64_t> keys = in.context.GetTensorTypeAndShapeInfo().GetShape();
  const std::vector<int64_t> values = in.value.GetTensorTypeAndShapeInfo().GetShape();
  const bool alike = !keys.empty() && keys.size() == values.size() &&
                     std::equal(keys.begin(), keys.end() - 1, values.begin());
  return alike ? nullptr : "an attention's keys and values differ in number";
}

const char* CheckRows(const Guarded& in) {
  const int64_t rows = ContextShape(in).empty() ? 0 : ContextShape(in)[0];
  const auto outside = [&](auto n) { return std::cmp_less(n, 0) || std::cmp_greater_equal(n, rows); };
  return AnyInteger(in.value, outside) ? "a position is out of range" : nullptr;
}

const char* CheckReflection(const Guarded& in) {
  if (const char* fault = CheckRange<-kLongest>(in)) return fault;
  const std::span<const int64_t> shape = ContextShape(in);
  if (Count(in.value) != 2 * shape.size()) return "the pads do not fit the shape";
  const auto* pads = in.value.GetTensorData<int64_t>();
  for (size_t axis = 0; axis < shape.size(); ++axis) {
    const auto [least, most] = std::minmax(pads[axis], pads[shape.size() + axis]);
    // A negative pad crops.
    if (most > 0 && most >= shape[axis] + std::min<int64_t>(least, 0))
      return "there is too little to reflect";
  }
  return nullptr;
}

const char* CheckTurn(const Guarded&) { return nullptr; }

struct Kernel {
  OrtStatusPtr ComputeV2(OrtKernelContext* call) const try {
    const Ort::KernelContext tensors(call);
    const Ort::ConstValue value = tensors.GetInput(1);
    if (const char* fault = check({tensors.GetInput(0), value, axis}))
      return Ort::Status(fault, ORT_INVALID_ARGUMENT).release();
    Ort::UnownedValue output = tensors.GetOutput(0, value.GetTensorTypeAndShapeInfo().GetShape());
    if (Count(value) > 0 && output.GetTensorMutableRawData() != value.GetTensorRawData())
      std::memcpy(output.GetTensorMutableRawData(), value.GetTensorRawData(), value.GetTensorSizeInBytes());
    return nullptr;
  } catch (const std::exception& error) {
    return Ort::Status(error).release();
  }

  Check check;
  std::optional<int64_t> axis;
};

class Operator : public Ort::CustomOpBase<Operator, Kernel, /*WithStatus=*/true> {
 public:
  Operator(const char* name, Check check) : name_(name), check_(check) {
    // The output may be the value itself, which spares the copy.
    GetAliasMap = [](int** inputs, int** outputs) -> size_t {
      static int value = 1;
      static int output = 0;
      *inputs = &value;
      *outputs = &output;
      return 1;
    };
    ReleaseAliasMap = [](int*, int*) {};
  }

  const char* GetName() const { return name_; }
  static size_t GetInputTypeCount() { return 1; }
  static size_t GetOutputTypeCount() { return 1; }
  // ONNX Runtime lets only one input have an open type, so the two are one list.
  static auto GetInputCharacteristic(size_t) { return INPUT_OUTPUT_VARIADIC; }
  static int GetVariadicInputMinArity() { return 2; }
  static ONNXTensorElementDataType GetInputType(size_t) { return ONNX_TENSOR_ELEMENT_DATA_TYPE_UNDEFINED; }
  static ONNXTensorElementDataType GetOutputType(size_t) { return ONNX_TENSOR_ELEMENT_DATA_TYPE_UNDEFINED; }

  OrtStatusPtr CreateKernelV2(const OrtApi& api, const OrtKernelInfo* info, void** kernel) const {
    int64_t axis = 0;
    const Ort::Status found(api.KernelInfoGetAttribute_int64(info, "axis", &axis));
    *kernel = new Kernel{check_, found.IsOK() ? std::optional(axis) : std::nullopt};
    return nullptr;
  }

 private:
  const char* name_;
  Check check_;
};

}  // namespace

OrtCustomOpDomain* GuardOperators() {
  // Never freed: sessions may outlive main.
  static OrtCustomOpDomain* const operators = [] {
    Ort::CustomOpDomain domain(kGuardDomain);
    domain.Add(new Operator(kDivisorGuard, CheckDivisor));
    domain.Add(new Operator(kOffsetGuard, CheckRange<-kLongest>));
    domain.Add(new Operator(kCountGuard, CheckRange<0>));
    domain.Add(new Operator(kFilledGuard, CheckFilled));
    domain.Add(new Operator(kIndicesGuard, CheckIndices));
    domain.Add(new Operator(kValuesGuard, CheckValues));
    domain.Add(new Operator(kRowsGuard, CheckRows));
    domain.Add(new Operator(kReflectionGuard, CheckReflection));
    domain.Add(new Operator(kTurnGuard, CheckTurn));
    AddEmptyOperators(domain);
    AddExactOperators(domain);
    return domain.release();
  }();
  return operators;
}

}  // namespace genpin
