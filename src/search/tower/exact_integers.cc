#include "search/tower/exact_integers.h"

#include <onnx/defs/attr_proto_util.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <span>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

#include "absl/strings/str_cat.h"
#include "search/tower/guard_operators.h"

namespace genpin {
namespace {

enum class Kind { kMin, kMax, kClip, kSign, kMod, kPow, kReduceMin, kReduceMax, kThroughFloats };

struct Mended {
  const char* op;
  Kind kind;
  // The second input, the exponent or the axes, has a type of its own.
  bool has_parameter() const {
    return kind == Kind::kPow || kind == Kind::kReduceMin || kind == Kind::kReduceMax;
  }
};

constexpr std::array kMended = {
    Mended{"Min", Kind::kMin},
    Mended{"Max", Kind::kMax},
    Mended{"Clip", Kind::kClip},
    Mended{"Sign", Kind::kSign},
    Mended{"Mod", Kind::kMod},
    Mended{"Pow", Kind::kPow},
    Mended{"ReduceMin", Kind::kReduceMin},
    Mended{"ReduceMax", Kind::kReduceMax},
    Mended{"Shrink", Kind::kThroughFloats},
    Mended{"ReduceLogSum", Kind::kThroughFloats},
    Mended{"ReduceLogSumExp", Kind::kThroughFloats},
};

// The inputs of our operators. The parameter is made of doubles, and the others are of one type.
constexpr size_t kParameter = 0;
constexpr size_t kResult = 1;
constexpr size_t kFirstOperand = 2;

using Shape = std::vector<int64_t>;

Shape ShapeOf(Ort::ConstValue tensor) { return tensor.GetTensorTypeAndShapeInfo().GetShape(); }

template <typename T>
std::span<const T> ValuesOf(Ort::ConstValue tensor) {
  return {tensor.GetTensorData<T>(), tensor.GetTensorTypeAndShapeInfo().GetElementCount()};
}

// Visits each place of a tensor of shape `whole`, with the place that broadcasting takes from one of `part`.
void Broadcast(const Shape& whole, Shape part, auto visit) {
  part.insert(part.begin(), whole.size() - part.size(), 1);
  size_t next = 0;
  const auto walk = [&](const auto& self, size_t axis, size_t place) -> void {
    if (axis == whole.size()) return visit(next++, place);
    for (int64_t i = 0; i < whole[axis]; ++i)
      self(self, axis + 1, (place * part[axis]) + (part[axis] == 1 ? 0 : i));
  };
  walk(walk, 0, 0);
}

template <typename T>
T Remainder(T dividend, T divisor) {
  return divisor == 0 || std::cmp_equal(divisor, -1) ? 0 : dividend % divisor;  // those two would trap
}

// Wraps around, as Mul does.
uint64_t Power(uint64_t base, double exponent) {
  if (exponent >= 0x1p53) throw std::range_error("an exponent is out of range");
  uint64_t power = 1;
  for (auto rest = static_cast<uint64_t>(exponent); rest > 0; rest /= 2, base *= base) {
    if (rest % 2 == 1) power *= base;
  }
  return power;
}

struct Kernel {
  // `out` holds the runtime's result, and is not empty. The runtime has checked the shapes and axes.
  template <typename T>
  void Mend(const Ort::KernelContext& tensors, const Shape& shape, std::span<T> out) const {
    const auto fold = [&](size_t operand, auto combine) {
      const Ort::ConstValue input = tensors.GetInput(kFirstOperand + operand);
      const std::span values = ValuesOf<T>(input);
      Broadcast(shape, values.size() == 1 ? Shape() : ShapeOf(input),
                [&](size_t i, size_t j) { out[i] = combine(out[i], values[j]); });
    };
    const auto take = [](T, T value) { return value; };
    const auto extreme = [&](T a, T b) {
      return mended.kind == Kind::kMin || mended.kind == Kind::kReduceMin ? std::min(a, b) : std::max(a, b);
    };
    switch (mended.kind) {
      case Kind::kMin:
      case Kind::kMax:
        fold(0, take);
        for (size_t i = 1; kFirstOperand + i < tensors.GetInputCount(); ++i) fold(i, extreme);
        return;
      case Kind::kClip:
        fold(0, take);
        fold(1, std::ranges::max);
        return fold(2, std::ranges::min);
      case Kind::kSign:
        return fold(0, [](T, T value) { return value > 0 ? 1 : value == 0 ? 0 : -1; });
      case Kind::kMod:
        if (fmod == 0) return;
        fold(0, take);
        return fold(1, Remainder<T>);
      case Kind::kPow:
        return Raise(tensors, shape, out);
      case Kind::kReduceMin:
      case Kind::kReduceMax:
        return Reduce(tensors, out, extreme);
      case Kind::kThroughFloats:
        throw std::domain_error(
            absl::StrCat(mended.op, " is not exact for 64-bit integers; cast its input to a float"));
    }
  }

  // A negative or fractional power is not a whole number, and stays as the runtime rounded it.
  template <typename T>
  static void Raise(const Ort::KernelContext& tensors, const Shape& shape, std::span<T> out) {
    const Ort::ConstValue base = tensors.GetInput(kFirstOperand);
    const Ort::ConstValue exponent = tensors.GetInput(kParameter);
    const std::span bases = ValuesOf<T>(base);
    const std::span exponents = ValuesOf<double>(exponent);
    const std::span rounded = ValuesOf<T>(tensors.GetInput(kResult));
    Broadcast(shape, ShapeOf(base), [&](size_t i, size_t j) { out[i] = bases[j]; });
    Broadcast(shape, ShapeOf(exponent), [&](size_t i, size_t j) {
      const bool whole = exponents[j] >= 0 && exponents[j] == std::floor(exponents[j]);
      out[i] = whole ? static_cast<T>(Power(out[i], exponents[j])) : rounded[i];
    });
  }

  // Each of the runtime's results is one of the values that it stands for, and so will do as a start.
  template <typename T>
  void Reduce(const Ort::KernelContext& tensors, std::span<T> out, auto extreme) const {
    const Ort::ConstValue input = tensors.GetInput(kFirstOperand);
    const std::span values = ValuesOf<T>(input);
    if (values.size() <= out.size()) return;
    Shape reduced = axes;
    const std::span given = ValuesOf<double>(tensors.GetInput(kParameter));
    for (const double axis : given) reduced.push_back(static_cast<int64_t>(axis));
    Shape kept = reduced.empty() ? Shape() : ShapeOf(input);
    for (const int64_t axis : reduced) kept.at(axis < 0 ? axis + kept.size() : axis) = 1;
    Broadcast(ShapeOf(input), kept, [&](size_t i, size_t j) { out[j] = extreme(out[j], values[i]); });
  }

  OrtStatusPtr ComputeV2(OrtKernelContext* call) const try {
    const Ort::KernelContext tensors(call);
    const Ort::ConstValue result = tensors.GetInput(kResult);
    const Ort::TensorTypeAndShapeInfo info = result.GetTensorTypeAndShapeInfo();
    const Shape shape = info.GetShape();
    Ort::UnownedValue output = tensors.GetOutput(0, shape);
    const size_t count = info.GetElementCount();
    if (count == 0) return nullptr;
    std::memcpy(output.GetTensorMutableRawData(), result.GetTensorRawData(), result.GetTensorSizeInBytes());
    if (info.GetElementType() == ONNX_TENSOR_ELEMENT_DATA_TYPE_INT64)
      Mend(tensors, shape, std::span(output.GetTensorMutableData<int64_t>(), count));
    if (info.GetElementType() == ONNX_TENSOR_ELEMENT_DATA_TYPE_UINT64)
      Mend(tensors, shape, std::span(output.GetTensorMutableData<uint64_t>(), count));
    return nullptr;
  } catch (const std::exception& error) {
    return Ort::Status(error).release();
  }

  Mended mended;
  int64_t fmod = 0;
  Shape axes;  // an attribute before opset 18
};

class Operator : public Ort::CustomOpBase<Operator, Kernel, /*WithStatus=*/true> {
 public:
  explicit Operator(Mended mended) : mended_(mended), name_(absl::StrCat("Exact", mended.op)) {}

  const char* GetName() const { return name_.c_str(); }
  static size_t GetInputTypeCount() { return 2; }
  static size_t GetOutputTypeCount() { return 1; }
  static auto GetInputCharacteristic(size_t input) {
    return input == kParameter ? INPUT_OUTPUT_REQUIRED : INPUT_OUTPUT_VARIADIC;
  }
  static ONNXTensorElementDataType GetInputType(size_t input) {
    return input == kParameter ? ONNX_TENSOR_ELEMENT_DATA_TYPE_DOUBLE
                               : ONNX_TENSOR_ELEMENT_DATA_TYPE_UNDEFINED;
  }
  static ONNXTensorElementDataType GetOutputType(size_t) { return ONNX_TENSOR_ELEMENT_DATA_TYPE_UNDEFINED; }

  OrtStatusPtr CreateKernelV2(const OrtApi& api, const OrtKernelInfo* info, void** kernel) const {
    auto* made = new Kernel{.mended = mended_};
    const Ort::Status optional(api.KernelInfoGetAttribute_int64(info, "fmod", &made->fmod));
    size_t axes = 0;
    if (Ort::Status(api.KernelInfoGetAttributeArray_int64(info, "axes", nullptr, &axes)).IsOK() && axes > 0)
      made->axes = Ort::ConstKernelInfo(info).GetAttributes<int64_t>("axes");
    *kernel = made;
    return nullptr;
  }

 private:
  Mended mended_;
  std::string name_;
};

// A Clip that lacks a bound is a Min or a Max.
std::string_view OperatorOf(const onnx::NodeProto& node) {
  const auto has = [&](int input) { return input < node.input_size() && !node.input(input).empty(); };
  if (node.op_type() != "Clip" || (has(1) && has(2))) return node.op_type();
  return has(1) ? "Max" : "Min";
}

// In a function, the caller may be the one to give the attribute.
bool MayBeFmod(const onnx::NodeProto& node) {
  return std::ranges::any_of(node.attribute(), [](const onnx::AttributeProto& attribute) {
    return attribute.i() != 0 || attribute.has_ref_attr_name();
  });
}

void MakeEmptyConstant(onnx::NodeProto& node) {
  node.set_op_type("Constant");
  onnx::AttributeProto& value = *node.add_attribute();
  value.set_name("value");
  value.set_type(onnx::AttributeProto::TENSOR);
  value.mutable_t()->set_data_type(onnx::TensorProto::DOUBLE);
  value.mutable_t()->add_dims(0);
}

}  // namespace

void MendIntegers(onnx::NodeProto& node, bool in_function,
                  google::protobuf::RepeatedPtrField<onnx::NodeProto>& after) {
  const auto* mended = std::ranges::find(kMended, OperatorOf(node), &Mended::op);
  if (mended == kMended.end() || (!node.domain().empty() && node.domain() != "ai.onnx") ||
      node.input().empty() || node.output_size() != 1 || (mended->kind == Kind::kMod && !MayBeFmod(node)))
    return;
  std::vector<std::string> operands(node.input().begin(), node.input().end());
  std::erase(operands, "");
  const std::string output = node.output(0);
  node.set_output(0, absl::StrCat("genpin/inexact/", output));

  onnx::NodeProto& parameter = *after.Add();
  parameter.add_output(absl::StrCat("genpin/parameter/", output));
  if (mended->has_parameter() && operands.size() == 2) {
    parameter.set_op_type("Cast");
    parameter.add_input(operands[1]);
    *parameter.add_attribute() = onnx::MakeAttribute("to", int64_t{onnx::TensorProto::DOUBLE});
  } else {
    MakeEmptyConstant(parameter);
  }
  if (mended->has_parameter() || mended->kind == Kind::kThroughFloats) operands.resize(1);

  onnx::NodeProto& exact = *after.Add();
  exact.set_domain(kGuardDomain);
  exact.set_op_type(absl::StrCat("Exact", mended->op));
  *exact.mutable_attribute() = node.attribute();
  exact.add_input(parameter.output(0));
  exact.add_input(node.output(0));
  exact.mutable_input()->Add(operands.begin(), operands.end());
  exact.add_output(in_function ? absl::StrCat("genpin/exact/", output) : output);
  if (!in_function) return;

  // The runtime infers a function's types from ONNX's own operators alone.
  onnx::NodeProto& typed = *after.Add();
  typed.set_op_type("CastLike");
  typed.add_input(exact.output(0));
  typed.add_input(node.output(0));
  typed.add_output(output);
}

void AddExactOperators(Ort::CustomOpDomain& domain) {
  for (const Mended& mended : kMended) domain.Add(new Operator(mended));
}

}  // namespace genpin
