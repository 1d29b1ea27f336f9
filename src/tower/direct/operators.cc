#include "tower/direct/operators.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>
#include <numeric>
#include <optional>
#include <string_view>

#include "search/math/kernels.h"
#include "tower/direct/kernels.h"

namespace genpin::direct {
namespace {

// With more, ONNX Runtime gains by reading the matrix once for all.
constexpr size_t kMostRows = 4;

// Notes which of a node's attributes have been understood.
class Attributes {
 public:
  explicit Attributes(const onnx::NodeProto& node) : node_(node) {}

  const onnx::AttributeProto* Take(std::string_view name) {
    const auto found = std::ranges::find(node_.attribute(), name, &onnx::AttributeProto::name);
    if (found == node_.attribute().end()) return nullptr;
    ++taken_;
    return &*found;
  }
  int64_t Int(std::string_view name, int64_t usual) {
    const auto* const given = Take(name);
    return given == nullptr ? usual : given->i();
  }
  float Float(std::string_view name, float usual) {
    const auto* const given = Take(name);
    return given == nullptr ? usual : given->f();
  }
  Shape Ints(std::string_view name) {
    const auto* const given = Take(name);
    return given == nullptr ? Shape() : Shape(given->ints().begin(), given->ints().end());
  }
  bool all_taken() const { return taken_ == node_.attribute_size(); }

 private:
  const onnx::NodeProto& node_;
  int taken_ = 0;
};

const Tensor* Optional(Operands in, size_t i) { return i < in.size() ? in[i] : nullptr; }

Shape ListOf(const Tensor& ints) { return {ints.values<int64_t>().begin(), ints.values<int64_t>().end()}; }

// Counts a negative one from the end. False if it is out of range.
bool Locate(int64_t& index, int64_t size) {
  index += index < 0 ? size : 0;
  return index >= 0 && index < size;
}

// Of the axes after that one.
size_t InnerSize(const Shape& shape, int64_t axis) {
  return std::reduce(shape.begin() + axis + 1, shape.end(), int64_t{1}, std::multiplies());
}

bool WithKind(const Tensor& tensor, auto visit) {
  return tensor.kind == Tensor::kFloat ? visit(float{}) : visit(int64_t{});
}

// Empty sizes mark a mismatch.
Shape Broadcast(Shape a, Shape b) {
  if (a.size() < b.size()) a.swap(b);
  for (size_t i = a.size() - b.size(); const int64_t length : b) {
    int64_t& joint = a[i++];
    joint = joint == 1 ? length : length == 1 || length == joint ? joint : 0;
  }
  return a;
}

// For each axis of a result of that rank.
Shape StridesOf(const Shape& shape, size_t rank) {
  Shape strides(rank);
  int64_t stride = 1;
  for (size_t axis = shape.size(); axis-- > 0; stride *= shape[axis])
    strides[--rank] = shape[axis] == 1 ? 0 : stride;
  return strides;
}

template <class T, class Result = T>
bool Combine(const Tensor& a, const Tensor& b, Tensor& out, Scratch& scratch, auto combine) {
  Result* __restrict next = scratch.Make<Result>(out, Broadcast(a.shape, b.shape));
  if (next == nullptr || a.kind != b.kind) return false;
  const size_t rank = std::max<size_t>(out.shape.size(), 1);
  const Shape a_strides = StridesOf(a.shape, rank);
  const Shape b_strides = StridesOf(b.shape, rank);
  const size_t width = out.shape.empty() ? 1 : out.shape.back();
  const auto walk = [&](const auto& self, size_t axis, const T* x, const T* y) -> void {
    if (axis + 1 < rank) {
      for (int64_t i = 0; i < out.shape[axis]; ++i)
        self(self, axis + 1, x + (i * a_strides[axis]), y + (i * b_strides[axis]));
    } else if (a_strides[axis] == 0) {
      next = std::transform(y, y + width, next, [&, only = *x](T own) { return combine(only, own); });
    } else if (b_strides[axis] == 0) {
      next = std::transform(x, x + width, next, [&, only = *y](T own) { return combine(own, only); });
    } else {
      next = std::transform(x, x + width, y, next, combine);
    }
  };
  walk(walk, 0, a.values<T>().data(), b.values<T>().data());
  return true;
}

template <class T, class Result = T>
bool Transform(const Tensor& in, Tensor& out, Scratch& scratch, auto transform) {
  Result* const values = scratch.Make<Result>(out, in.shape);
  if (values != nullptr) std::ranges::transform(in.values<T>(), values, transform);
  return values != nullptr;
}

constexpr auto kGreater = [](auto a, auto b) { return a > b || std::isnan(a) ? a : b; };
constexpr auto kLesser = [](auto a, auto b) { return a < b || std::isnan(a) ? a : b; };

// Integers are taken as `Int`, which is unsigned where they must wrap around. `Result` is that for floats.
template <class Int, class Result = float>
Operator Binary(auto combine) {
  return [combine](Operands in, Tensor& out, Scratch& scratch) {
    if (in.size() != 2) return false;
    return in[0]->kind == Tensor::kFloat ? Combine<float, Result>(*in[0], *in[1], out, scratch, combine)
                                         : Combine<Int>(*in[0], *in[1], out, scratch, combine);
  };
}

Operator Unary(auto transform) {
  return [transform](Operands in, Tensor& out, Scratch& scratch) {
    return in[0]->kind == Tensor::kFloat && Transform<float>(*in[0], out, scratch, transform);
  };
}

bool Div(Operands in, Tensor& out, Scratch& scratch) {
  return in[0]->kind == Tensor::kFloat && Combine<float>(*in[0], *in[1], out, scratch, std::divides());
}

bool Mod(Operands in, Tensor& out, Scratch& scratch) {
  return in[1]->kind == Tensor::kInt && std::ranges::min(in[1]->values<int64_t>()) > 0 &&
         Combine<int64_t>(*in[0], *in[1], out, scratch,
                          [](int64_t a, int64_t b) { return (a % b) + (a % b < 0 ? b : 0); });
}

bool Not(Operands in, Tensor& out, Scratch& scratch) {
  return Transform<int64_t>(*in[0], out, scratch, std::logical_not());
}

bool Clip(Operands in, Tensor& out, Scratch& scratch) {
  out = *in[0];
  return WithKind(out, [&]<class T>(T) {
    const auto limit = [&](const Tensor* bound, auto choose) {
      return bound == nullptr ||
             (bound->rank() == 0 && Combine<T>(Tensor(out), *bound, out, scratch, choose));
    };
    return limit(Optional(in, 1), kGreater) && limit(Optional(in, 2), kLesser);
  });
}

Operator CastTo(int64_t type) {
  if (type == onnx::TensorProto::INT64) {
    return [](Operands in, Tensor& out, Scratch& scratch) {
      return in[0]->kind == Tensor::kInt && Identity(in, out, scratch);
    };
  }
  if (type != onnx::TensorProto::FLOAT) return nullptr;
  return [](Operands in, Tensor& out, Scratch& scratch) {
    return in[0]->kind == Tensor::kFloat ? Identity(in, out, scratch)
                                         : Transform<int64_t, float>(*in[0], out, scratch, std::identity());
  };
}

bool ShapeOf(Operands in, Tensor& out, Scratch& scratch) {
  auto* const values = scratch.Make<int64_t>(out, {in[0]->rank()});
  if (values != nullptr) std::ranges::copy(in[0]->shape, values);
  return values != nullptr;
}

bool Expand(Operands in, Tensor& out, Scratch& scratch) {
  return in[1]->rank() == 1 && WithKind(*in[0], [&]<class T>(T) {
           Tensor blank;
           T* const zeros = scratch.Make<T>(blank, ListOf(*in[1]));
           if (zeros == nullptr) return false;
           std::fill_n(zeros, blank.size, 0);
           return Combine<T>(*in[0], blank, out, scratch, [](T own, T) { return own; });
         });
}

// Ascending. Empty if one is out of range or comes twice.
Shape SortedAxes(const Tensor* given, int64_t rank) {
  if (given == nullptr || given->rank() != 1) return {};
  Shape axes = ListOf(*given);
  if (!std::ranges::all_of(axes, [&](int64_t& axis) { return Locate(axis, rank); })) return {};
  std::ranges::sort(axes);
  return std::ranges::adjacent_find(axes) == axes.end() ? axes : Shape();
}

bool Unsqueeze(Operands in, Tensor& out, Scratch& /*scratch*/) {
  out = *in[0];
  const Shape axes = SortedAxes(in[1], out.rank() + static_cast<int64_t>(in[1]->size));
  for (const int64_t axis : axes) out.shape.insert(out.shape.begin() + axis, 1);
  return !axes.empty();
}

bool Squeeze(Operands in, Tensor& out, Scratch& /*scratch*/) {
  out = *in[0];
  const Shape axes = SortedAxes(Optional(in, 1), out.rank());
  for (int64_t gone = 0; const int64_t axis : axes) {
    if (in[0]->shape[axis] != 1) return false;
    out.shape.erase(out.shape.begin() + axis - gone++);
  }
  return !axes.empty();
}

bool Concat(int64_t axis, Operands in, Tensor& out, Scratch& scratch) {
  if (!Locate(axis, in[0]->rank())) return false;
  Shape shape = in[0]->shape;
  int64_t length = 0;
  for (const Tensor* part : in) {
    if (part == nullptr || part->rank() != in[0]->rank()) return false;
    length += shape[axis] = part->shape[axis];
    if (part->shape != shape) return false;
  }
  shape[axis] = length;
  return WithKind(*in[0], [&]<class T>(T) {
    T* next = scratch.Make<T>(out, shape);
    if (next == nullptr) return false;
    const size_t blocks = out.size / InnerSize(shape, axis - 1);
    for (size_t block = 0; block < blocks; ++block) {
      for (const Tensor* part : in)
        next = std::copy_n(&part->values<T>()[block * part->size / blocks], part->size / blocks, next);
    }
    return true;
  });
}

// Calls `visit` with the rows of a tensor that is `in_table`, as pointers of the table's type.
void WithTableRows(const Tensor& tensor, auto visit) {
  const Tensor::Kind kind = tensor.in_table->kind;
  if (kind == Tensor::kHalf) return visit(static_cast<const hwy::float16_t* const*>(tensor.data));
  if (kind == Tensor::kByte) return visit(static_cast<const int8_t* const*>(tensor.data));
  visit(static_cast<const float* const*>(tensor.data));
}

// All rows are asked for before any is read, so that they come from memory together.
template <class T>
bool GatherRows(const Tensor& table, const Tensor& indices, Tensor& out, Scratch& scratch) {
  const size_t width = InnerSize(table.shape, 0);
  const T** const rows = scratch.Make<const T*>(out, indices.shape);
  if (rows == nullptr) return false;
  for (size_t i = 0; int64_t index : indices.values<int64_t>()) {
    if (!Locate(index, table.shape[0])) return false;
    const T* const row = rows[i++] = &table.values<T>()[index * width];
    for (size_t at = 0; at < width; at += 64 / sizeof(T)) __builtin_prefetch(row + at);
  }
  Shape shape = indices.shape;
  shape.insert(shape.end(), table.shape.begin() + 1, table.shape.end());
  if constexpr (std::is_same_v<T, int64_t>) {
    auto* next = scratch.Make<int64_t>(out, shape);
    for (size_t i = 0; next != nullptr && i < indices.size; ++i) next = std::copy_n(rows[i], width, next);
    return next != nullptr;
  }
  out = {Tensor::kFloat, std::move(shape), indices.size * width, rows, {{table.kind, width}}};
  return true;
}

// Along the first axis.
bool Gather(Operands in, Tensor& out, Scratch& scratch) {
  constexpr std::array kByKind = {GatherRows<float>, GatherRows<int64_t>, GatherRows<hwy::float16_t>,
                                  GatherRows<int8_t>};
  return in[0]->rank() > 0 && in[1]->kind == Tensor::kInt &&
         kByKind[in[0]->kind](*in[0], *in[1], out, scratch);
}

// `right` is one matrix, or one for each of `left`'s.
bool MatMul(Operands in, Tensor& out, Scratch& scratch) {
  const Tensor& left = *in[0];
  Tensor right = *in[1];
  if (left.kind != Tensor::kFloat || left.rank() < 2 || right.rank() < 2) return false;
  if (right.in_table && std::cmp_not_equal(right.in_table->width, right.shape.back()) &&
      !CopyFromTable(right, scratch))
    return false;
  const size_t inner = left.shape.back();
  const size_t columns = right.shape.back();
  const bool shared = right.rank() == 2;
  const size_t rows = shared ? left.size / inner : left.shape.end()[-2];  // for each matrix
  if (std::cmp_not_equal(right.shape.end()[-2], inner) || rows > kMostRows ||
      !(shared ||
        std::equal(left.shape.begin(), left.shape.end() - 2, right.shape.begin(), right.shape.end() - 2)))
    return false;
  Shape shape = left.shape;
  shape.back() = right.shape.back();
  auto* const products = scratch.Make<float>(out, shape);
  for (size_t row = 0; products != nullptr && row < left.size / inner; ++row) {
    const std::span factors = left.values<float>().subspan(row * inner, inner);
    const std::span own(products + (row * columns), columns);
    const size_t first = row / rows * inner;  // of `right`'s rows
    if (right.in_table) {
      WithTableRows(right, [&](auto* all) { MultiplyRow(factors, all + first, own); });
    } else {
      MultiplyRow(factors, &right.values<float>()[first * columns], own);
    }
  }
  return products != nullptr;
}

bool MatMulTransposed(const Tensor& left, const Tensor& right, Tensor& out, Scratch& scratch) {
  const size_t inner = left.shape[1];
  if (left.kind != Tensor::kFloat || left.shape[1] != right.shape[1] || left.size > kMostRows * inner)
    return false;
  auto* const products = scratch.Make<float>(out, {left.shape[0], right.shape[0]});
  if (products == nullptr) return false;
  absl::InlinedVector<const float*, 512> columns(right.shape[0]);
  for (size_t i = 0; i < columns.size(); ++i) columns[i] = &right.values<float>()[i * inner];
  for (size_t row = 0; row < left.size / inner; ++row)
    Dots(columns, &left.values<float>()[row * inner], inner, products + (row * columns.size()));
  return true;
}

bool Gemm(bool transposed, Operands in, Tensor& out, Scratch& scratch) {
  if (in[0]->rank() != 2 || in[1]->rank() != 2) return false;
  if (!(transposed ? MatMulTransposed(*in[0], *in[1], out, scratch) : MatMul(in, out, scratch))) return false;
  const Tensor product = out;
  const Tensor* const bias = Optional(in, 2);
  return bias == nullptr ||
         (Combine<float>(product, *bias, out, scratch, std::plus()) && out.shape == product.shape);
}

// Along one axis. `finish` gets the sum of the terms, and how many they were.
Operator Reduce(Attributes& attributes, auto term, auto finish) {
  attributes.Take("noop_with_empty_axes");
  return [=, named = attributes.Ints("axes"), keeps = attributes.Int("keepdims", 1) == 1](
             Operands in, Tensor& out, Scratch& scratch) {
    Shape axes = Optional(in, 1) == nullptr ? named : SortedAxes(in[1], in[0]->rank());
    if (in[0]->kind != Tensor::kFloat || axes.size() != 1 || !Locate(axes[0], in[0]->rank())) return false;
    Shape shape = in[0]->shape;
    const size_t inner = InnerSize(shape, axes[0]);
    const int64_t terms = std::exchange(shape[axes[0]], 1);
    if (!keeps) shape.erase(shape.begin() + axes[0]);
    float* __restrict const sums = scratch.Make<float>(out, shape);
    if (sums == nullptr) return false;
    std::fill_n(sums, out.size, 0.F);
    const float* values = in[0]->values<float>().data();
    for (size_t first = 0; first < out.size; first += inner) {
      for (int64_t k = 0; k < terms; ++k, values += inner) {
        for (size_t i = 0; i < inner; ++i) sums[first + i] += term(values[i]);
      }
    }
    for (float& sum : std::span(sums, out.size)) sum = finish(sum, static_cast<float>(terms));
    return true;
  };
}

// Divides each row along `axis`, which must be the last, by what `normalise` returns. That may change it
// first.
bool NormaliseRows(int64_t axis, const Tensor& in, Tensor& out, Scratch& scratch, auto normalise) {
  if (in.kind != Tensor::kFloat || !Locate(axis, in.rank()) || axis + 1 != in.rank()) return false;
  auto* const values = scratch.Make<float>(out, in.shape);
  if (values == nullptr) return false;
  std::ranges::copy(in.values<float>(), values);
  for (size_t first = 0, width = in.shape.back(); first < in.size; first += width) {
    const std::span row(values + first, width);
    const float divisor = normalise(row);
    if (!std::isnormal(divisor * divisor)) return false;
    for (float& value : row) value /= divisor;
  }
  return true;
}

float Squares(std::span<const float> row) { return Dot(row.data(), row.data(), row.size()); }

bool L2Normalization(int64_t axis, Operands in, Tensor& out, Scratch& scratch) {
  return NormaliseRows(axis, *in[0], out, scratch,
                       [](std::span<float> row) { return std::sqrt(Squares(row)); });
}

bool LayerNormalization(int64_t axis, float epsilon, Operands in, Tensor& out, Scratch& scratch) {
  const auto centre = [&](std::span<float> row) {
    const auto width = static_cast<float>(row.size());
    const auto mean = static_cast<float>(std::reduce(row.begin(), row.end(), 0.) / width);
    for (float& value : row) value -= mean;
    return std::sqrt((Squares(row) / width) + epsilon);
  };
  const auto apply = [&](const Tensor* row, auto combine) {
    return row == nullptr || (row->shape == Shape{out.shape.back()} &&
                              Combine<float>(Tensor(out), *row, out, scratch, combine));
  };
  return NormaliseRows(axis, *in[0], out, scratch, centre) && apply(in[1], std::multiplies()) &&
         apply(Optional(in, 2), std::plus());
}

Operator Elementwise(std::string_view type, Attributes& attributes) {
  if (type == "Add") return Binary<uint64_t>(std::plus());
  if (type == "Sub") return Binary<uint64_t>(std::minus());
  if (type == "Mul") return Binary<uint64_t>(std::multiplies());
  if (type == "Div") return Div;
  if (type == "Mod" && attributes.Int("fmod", 0) == 0) return Mod;
  if (type == "Max") return Binary<int64_t>(kGreater);
  if (type == "Min") return Binary<int64_t>(kLesser);
  if (type == "Clip") return Clip;
  if (type == "Equal") return Binary<int64_t, int64_t>(std::equal_to());
  if (type == "Greater") return Binary<int64_t, int64_t>(std::greater());
  if (type == "GreaterOrEqual") return Binary<int64_t, int64_t>(std::greater_equal());
  if (type == "Not") return Not;
  if (type == "Cast") return CastTo(attributes.Int("to", 0));
  if (type == "Relu") return Unary([](float x) { return x < 0 ? 0 : x; });
  if (type == "Sqrt") return Unary([](float x) { return std::sqrt(x); });
  if (type == "Tanh") return Unary([](float x) { return std::tanh(x); });
  if (type == "Erf") return Unary([](float x) { return std::erf(x); });
  if (type == "Gelu") {
    const auto* const approximate = attributes.Take("approximate");
    if (approximate != nullptr && approximate->s() != "none") return nullptr;
    return Unary([](float x) { return x / 2 * (1 + std::erf(x / std::numbers::sqrt2_v<float>)); });
  }
  return nullptr;
}

Operator AnyOperator(std::string_view type, Attributes& attributes) {
  if (type == "Identity") return Identity;
  if (type == "Shape" && attributes.Int("start", 0) == 0) return ShapeOf;
  if (type == "Expand") return Expand;
  if (type == "Unsqueeze") return Unsqueeze;
  if (type == "Squeeze") return Squeeze;
  if (type == "Concat") return std::bind_front(Concat, attributes.Int("axis", 0));
  if (type == "Gather" && attributes.Int("axis", 0) == 0) return Gather;
  if (type == "MatMul") return MatMul;
  if (type == "Gemm" && attributes.Float("alpha", 1) == 1 && attributes.Float("beta", 1) == 1 &&
      attributes.Int("transA", 0) == 0)
    return std::bind_front(Gemm, attributes.Int("transB", 0) != 0);
  if (type == "ReduceSum") return Reduce(attributes, std::identity(), [](float sum, float) { return sum; });
  if (type == "ReduceMean") return Reduce(attributes, std::identity(), std::divides());
  if (type == "ReduceL2")
    return Reduce(attributes, [](float x) { return x * x; }, [](float sum, float) { return std::sqrt(sum); });
  if (type == "LpNormalization" && attributes.Int("p", 2) == 2)
    return std::bind_front(L2Normalization, attributes.Int("axis", -1));
  if (type == "LayerNormalization" && attributes.Int("stash_type", 1) == 1)
    return std::bind_front(LayerNormalization, attributes.Int("axis", -1),
                           attributes.Float("epsilon", 1e-5F));
  return Elementwise(type, attributes);
}

}  // namespace

bool Identity(Operands in, Tensor& out, Scratch& /*scratch*/) {
  out = *in[0];
  return true;
}

bool ReadsInTable(const onnx::NodeProto& node, size_t operand) {
  return node.op_type() == "Cast" || node.op_type() == "Identity" ||
         (node.op_type() == "MatMul" && operand == 1);
}

bool CopyFromTable(Tensor& tensor, Scratch& scratch) {
  if (!tensor.in_table) return true;
  const Tensor apart = tensor;
  auto* const values = scratch.Make<float>(tensor, apart.shape);
  if (values == nullptr) return false;
  WithTableRows(apart, [&, width = apart.in_table->width]<class T>(const T* const* rows) {
    for (size_t first = 0; first < apart.size; first += width, ++rows) {
      if constexpr (std::is_same_v<T, float>) {
        std::copy_n(*rows, width, values + first);
      } else {
        Widen(*rows, {values + first, width});
      }
    }
  });
  return true;
}

Operator OperatorFor(const onnx::NodeProto& node) {
  Attributes attributes(node);
  const Operator known = AnyOperator(node.op_type(), attributes);
  return attributes.all_taken() ? known : nullptr;
}

}  // namespace genpin::direct
