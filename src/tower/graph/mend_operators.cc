#include "tower/graph/mend_operators.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <functional>
#include <map>
#include <span>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

#include "absl/numeric/int128.h"
#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_split.h"
#include "tower/element_types.h"
#include "tower/process/failure_text.h"

namespace genpin {
namespace {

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

// All arithmetic here is unsigned, and so wraps around as Add and Mul do.
uint64_t Power(uint64_t base, double exponent) {
  if (exponent >= 0x1p53) throw std::range_error("an exponent is out of range");
  uint64_t power = 1;
  for (auto rest = static_cast<uint64_t>(exponent); rest > 0; rest /= 2, base *= base) {
    if (rest % 2 == 1) power *= base;
  }
  return power;
}

// An Einsum's equation, which the runtime has checked against the operands by now.
class Equation {
 public:
  Equation(std::string text, const Ort::KernelContext& tensors) {
    std::erase(text, ' ');
    const std::vector<std::string> sides = absl::StrSplit(text, "->");
    for (const std::string_view term : absl::StrSplit(sides[0], ',')) {
      const Ort::ConstValue operand = tensors.GetInput(kFirstOperand + terms_.size());
      const Term& added = terms_.emplace_back(term, ShapeOf(operand));
      for (size_t axis = 0; axis < added.shape.size(); ++axis) {
        int64_t& size = sizes_.try_emplace(added.labels.at(axis), 1).first->second;
        if (size == 1) size = added.shape[axis];
      }
    }
    Term& output = terms_.emplace_back(sides.size() > 1 ? sides[1] : Implied(sides[0]),
                                       ShapeOf(tensors.GetInput(kResult)));
    for (size_t axis = 0; axis < output.shape.size(); ++axis)
      output.shape[axis] = sizes_.at(output.labels.at(axis));
  }

  const Shape& output_shape() const { return terms_.back().shape; }

  template <typename T>
  void Evaluate(const Ort::KernelContext& tensors, std::span<T> out) const {
    std::vector<std::span<const T>> operands;
    for (size_t i = kFirstOperand; i < tensors.GetInputCount(); ++i)
      operands.push_back(ValuesOf<T>(tensors.GetInput(i)));
    std::ranges::fill(out, 0);
    std::map<int, int64_t> at;
    const auto walk = [&](const auto& self, auto label) -> void {
      if (label == sizes_.end()) {
        uint64_t product = 1;
        for (size_t i = 0; i < operands.size(); ++i) product *= operands[i][terms_[i].Place(at)];
        out[terms_.back().Place(at)] += product;
        return;
      }
      for (int64_t& i = at[label->first] = 0; i < label->second; ++i) self(self, std::next(label));
    };
    walk(walk, sizes_.begin());
  }

 private:
  struct Term {
    // An axis is labelled with its letter. Those under "..." count down from -1, from the right.
    Term(std::string_view text, Shape sizes) : shape(std::move(sizes)) {
      const std::pair<std::string_view, std::string_view> around = absl::StrSplit(text, "...");
      labels.assign(around.first.begin(), around.first.end());
      for (auto left = static_cast<int>(shape.size() - around.first.size() - around.second.size()); left > 0;
           --left)
        labels.push_back(-left);
      labels.insert(labels.end(), around.second.begin(), around.second.end());
    }

    size_t Place(const std::map<int, int64_t>& at) const {
      size_t place = 0;
      for (size_t axis = 0; axis < shape.size(); ++axis)
        place = (place * shape[axis]) + (shape[axis] == 1 ? 0 : at.at(labels[axis]));
      return place;
    }

    Shape shape;
    std::vector<int> labels;
  };

  // An equation without an arrow gives the letters that occur once, in their order in ASCII.
  static std::string Implied(std::string_view operands) {
    std::string output = "...";
    for (char letter = 'A'; letter <= 'z'; ++letter) {
      if (absl::ascii_isalpha(letter) && std::ranges::count(operands, letter) == 1) output += letter;
    }
    return output;
  }

  std::vector<Term> terms_;  // the output last
  std::map<int, int64_t> sizes_;
};

struct Kernel {
  // `out` holds the runtime's result, and is not empty. The runtime has checked the shapes and axes.
  template <typename T>
  void Mend(const Ort::KernelContext& tensors, std::span<T> out) const {
    if (op == "Pow") {
      Raise(tensors, out);
    } else if (op == "Einsum") {
      Equation(equation, tensors).Evaluate(tensors, out);
    } else if (op == "ReduceSum") {
      Reduce(tensors, out, 0, std::plus<uint64_t>());
    } else if (op == "ReduceMean") {
      Average(tensors, out);
    } else if (op == "ReduceProd") {
      Reduce(tensors, out, 1, std::multiplies<uint64_t>());
    } else if (op == "ReduceL1") {
      Reduce(tensors, out, 0, [](uint64_t sum, T n) { return std::cmp_less(n, 0) ? sum - n : sum + n; });
    } else if (op == "ReduceSumSquare") {
      Reduce(tensors, out, 0, [](uint64_t sum, uint64_t n) { return sum + (n * n); });
    } else if (op != kFillEmpty && sizeof(T) == 8) {
      throw std::domain_error(
          absl::StrCat(kQuotesNoValue, op, " is not exact for 64-bit integers; cast its input to a float"));
    }
  }

  // A negative or fractional power is not a whole number, and stays as the runtime rounded it.
  template <typename T>
  static void Raise(const Ort::KernelContext& tensors, std::span<T> out) {
    const Ort::ConstValue base = tensors.GetInput(kFirstOperand);
    const Ort::ConstValue exponent = tensors.GetInput(kParameter);
    const Shape shape = ShapeOf(tensors.GetInput(kResult));
    const std::span bases = ValuesOf<T>(base);
    const std::span exponents = ValuesOf<double>(exponent);
    const std::span rounded = ValuesOf<T>(tensors.GetInput(kResult));
    Broadcast(shape, ShapeOf(base), [&](size_t i, size_t j) { out[i] = bases[j]; });
    Broadcast(shape, ShapeOf(exponent), [&](size_t i, size_t j) {
      const bool whole = exponents[j] >= 0 && exponents[j] == std::floor(exponents[j]);
      out[i] = whole ? static_cast<T>(Power(out[i], exponents[j])) : rounded[i];
    });
  }

  // A mean fits its type even where the sum does not. It is rounded toward zero.
  template <typename T>
  void Average(const Ort::KernelContext& tensors, std::span<T> out) const {
    std::vector<absl::int128> sums(out.size());
    const size_t count =
        ForEachReduced<T>(tensors, out.size(), [&](size_t place, T value) { sums[place] += value; });
    for (size_t i = 0; i < out.size(); ++i) out[i] = static_cast<T>(sums[i] / std::max<size_t>(count, 1));
  }

  template <typename T>
  void Reduce(const Ort::KernelContext& tensors, std::span<T> out, int start, auto combine) const {
    std::ranges::fill(out, start);
    ForEachReduced<T>(tensors, out.size(), [&](size_t place, T value) {
      out[place] = static_cast<T>(combine(out[place], value));
    });
  }

  // Visits each value with the place of its result. Returns the number of values that go into each result.
  template <typename T>
  size_t ForEachReduced(const Ort::KernelContext& tensors, size_t results, auto visit) const {
    const Ort::ConstValue input = tensors.GetInput(kFirstOperand);
    const std::span values = ValuesOf<T>(input);
    Shape reduced = axes;
    const std::span given = ValuesOf<double>(tensors.GetInput(kParameter));
    for (const double axis : given) reduced.push_back(static_cast<int64_t>(axis));
    // No axes mean all of them, or none.
    Shape kept = results == 1 ? Shape() : ShapeOf(input);
    if (results > 1) {
      for (const int64_t axis : reduced) kept.at(axis < 0 ? axis + kept.size() : axis) = 1;
    }
    Broadcast(ShapeOf(input), kept, [&](size_t i, size_t j) { visit(j, values[i]); });
    return values.size() / results;
  }

  OrtStatusPtr ComputeV2(OrtKernelContext* call) const try {
    const Ort::KernelContext tensors(call);
    const Ort::ConstValue result = tensors.GetInput(kResult);
    Shape shape = ShapeOf(result);
    if (op == kFillEmpty) std::ranges::replace(shape, 0, 1);
    if (op == "Einsum") shape = Equation(equation, tensors).output_shape();
    Ort::UnownedValue output = tensors.GetOutput(0, shape);
    const size_t bytes = output.GetTensorSizeInBytes();
    if (bytes == 0) return nullptr;
    if (bytes == result.GetTensorSizeInBytes()) {
      std::memcpy(output.GetTensorMutableRawData(), result.GetTensorRawData(), bytes);
    } else {
      std::memset(output.GetTensorMutableRawData(), 0, bytes);
    }
    WithElementType(result.GetTensorTypeAndShapeInfo().GetElementType(), [&]<typename T>(T) {
      if constexpr (std::is_integral_v<T> && sizeof(T) >= 4)
        Mend(tensors, std::span(output.GetTensorMutableData<T>(), bytes / sizeof(T)));
    });
    return nullptr;
  } catch (const std::exception& error) {
    return Ort::Status(error).release();
  }

  std::string_view op;
  std::string equation;
  Shape axes;  // an attribute in older opsets
};

class Operator : public Ort::CustomOpBase<Operator, Kernel, /*WithStatus=*/true> {
 public:
  explicit Operator(const char* name) : name_(name) {}

  const char* GetName() const { return name_; }
  static size_t GetInputTypeCount() { return 2; }
  static size_t GetOutputTypeCount() { return 1; }
  // ONNX Runtime lets only one input have an open type, so the result and the operands are one list.
  static auto GetInputCharacteristic(size_t input) {
    return input == kParameter ? INPUT_OUTPUT_REQUIRED : INPUT_OUTPUT_VARIADIC;
  }
  static ONNXTensorElementDataType GetInputType(size_t input) {
    return input == kParameter ? ONNX_TENSOR_ELEMENT_DATA_TYPE_DOUBLE
                               : ONNX_TENSOR_ELEMENT_DATA_TYPE_UNDEFINED;
  }
  static ONNXTensorElementDataType GetOutputType(size_t) { return ONNX_TENSOR_ELEMENT_DATA_TYPE_UNDEFINED; }

  OrtStatusPtr CreateKernelV2(const OrtApi& api, const OrtKernelInfo* info, void** kernel) const {
    auto* made = new Kernel{.op = name_};
    if (made->op == "Einsum")
      made->equation = Ort::ConstKernelInfo(info).GetAttribute<std::string>("equation");
    size_t axes = 0;
    if (Ort::Status(api.KernelInfoGetAttributeArray_int64(info, "axes", nullptr, &axes)).IsOK() && axes > 0)
      made->axes = Ort::ConstKernelInfo(info).GetAttributes<int64_t>("axes");
    *kernel = made;
    return nullptr;
  }

 private:
  const char* name_;
};

}  // namespace

OrtCustomOpDomain* MendOperators() {
  // Never freed: sessions may outlive main.
  static OrtCustomOpDomain* const operators = [] {
    Ort::CustomOpDomain domain(kMendDomain);
    for (const char* name : kMendedOperators) domain.Add(new Operator(name));
    domain.Add(new Operator(kFillEmpty));
    return domain.release();
  }();
  return operators;
}

}  // namespace genpin
