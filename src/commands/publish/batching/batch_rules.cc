// What each operator does with its inputs' axes.

#include <algorithm>
#include <map>
#include <ranges>

#include "absl/base/no_destructor.h"
#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"
#include "commands/publish/batching/batch_step.h"

namespace genpin::batch {
namespace {

using Values = std::vector<Value>;
using Axes = std::span<const Axis>;

// The place of an axis that the operator works along.
size_t Along(const Shape& shape, const Size& axis) {
  const size_t place = Place(axis, shape.size());
  Require(!shape[place].stride);
  return place;
}

Shape Joined(std::initializer_list<Axes> parts) {
  Shape shape;
  for (const Axes part : parts) shape.insert(shape.end(), part.begin(), part.end());
  return shape;
}

Axes Part(const Shape& shape, size_t from, std::optional<size_t> to = std::nullopt) {
  Require(from <= to.value_or(shape.size()) && to.value_or(0) <= shape.size());
  return Axes(shape).first(to.value_or(shape.size())).subspan(from);
}

Shape Without(const Shape& shape, const std::set<size_t>& places) {
  Shape rest;
  for (size_t place = 0; place < shape.size(); ++place) {
    if (!places.contains(place)) rest.push_back(shape[place]);
  }
  return rest;
}

Size Sum(const Size& a, const Size& b) {
  return a.known() && b.known() ? Size{a.factor + b.factor} : Size::Any();
}

// The first input's values, each still with its user, in another shape.
Values Moved(Step& step, Shape shape) {
  if (step.Peek(0).places != Value::kAll) step.Data(0);
  return {{.shape = std::move(shape), .places = step.Take(0).places}};
}

Values Constant(Step& step) {
  if (const auto* tensor = step.Attribute("value")) return {ValueOf(tensor->t())};
  if (step.Attribute("value_float") != nullptr) return {Value()};
  if (const auto* one = step.Attribute("value_int")) return {{{}, Sizes{{one->i()}}}};
  Require(step.Attribute("value_ints") != nullptr);
  const Sizes list = step.List("value_ints", 0);
  return {{{{{std::ssize(list)}}}, list}};
}

Values ConstantOfShape(Step& step) {
  Value result;
  for (const Size& size : step.Elements(0)) result.shape.push_back(Uniform(size));
  const auto* given = step.Attribute("value");
  const std::optional<Sizes> filler = given == nullptr ? std::nullopt : ValueOf(given->t()).elements;
  if (const Size count = CountOf(result.shape); filler && count.known() && count.factor <= kMostElements)
    result.elements = Sizes(count.factor, filler->at(0));
  return {result};
}

Values Counting(Step& step) {
  const Size end = step.Elements(1).at(0);
  const bool plain = step.Elements(0).at(0).is(0) && step.Elements(2).at(0).is(1) && end.positive();
  if (plain && end == step.users() && end.counts_users())
    return {{.shape = {{end, Size()}}, .places = Value::kAll}};
  for (size_t i = 0; i < step.inputs(); ++i) step.Data(i);
  return {{{{plain ? end : Size::Any()}}}};
}

Values ShapeOf(Step& step) {
  const Shape& shape = step.Take(0).shape;
  const auto [from, to] = Range({step.Int("start", 0)}, {step.Int("end", INT64_MAX)}, std::ssize(shape));
  Sizes sizes;
  for (const Axis& axis : Part(shape, from, to)) sizes.push_back(axis.size);
  return {{{{{to - from}}}, sizes}};
}

Values Elementwise(Step& step) {
  Shape shape;
  for (size_t i = 0; i < step.inputs(); ++i) {
    if (step.Has(i)) shape = Broadcast(shape, step.Data(i));
  }
  return {{shape}};
}

Values Unchanged(Step& step) {
  if (step.op() == "Identity" || step.Int("to", 0) == onnx::TensorProto::INT64)
    return Moved(step, step.Peek(0).shape);
  if (step.op() == "CastLike") step.Take(1);
  return {{step.Data(0)}};
}

Values Quantise(Step& step) {
  const Shape& shape = step.Data(0);
  if (step.Int("block_size", 0) != 0) RequireNoUsers(shape);
  if (!CountOf(step.Peek(1).shape).is(1)) Along(shape, {step.Int("axis", 1)});
  return {{shape}};
}

Values AlongOneAxis(Step& step) {
  const Shape& shape = step.Data(0);
  const bool flattens = step.opset() < 13 && step.op().ends_with("max");
  const size_t place = Along(
      shape, step.op() == "CumSum" ? step.Elements(1).at(0) : Size{step.Int("axis", flattens ? 1 : -1)});
  if (flattens) RequireNoUsers(Part(shape, place));
  return {{shape}};
}

Values AlongLastAxes(Step& step) {
  const Shape& shape = step.Data(0);
  const bool triangle = step.op() == "Trilu";
  RequireNoUsers(Part(shape, Place({step.Int("axis", triangle ? -2 : -1)}, shape.size())));
  for (size_t i = 1; i < step.inputs(); ++i) {
    if (step.Has(i)) Broadcast(shape, step.Peek(i).shape);
  }
  return {{shape}};
}

// Normalisations, convolutions and pools, for which the first axis is the batch.
Values ByChannel(Step& step) {
  Shape shape = step.Data(0);
  RequireNoUsers(Part(shape, 1));
  if (step.op().ends_with("Normalization")) {
    Require(step.Int("training_mode", 0) == 0 && step.outputs() == 1);
    return {{shape}};
  }
  if (step.op() == "Conv") shape.at(1) = step.Peek(1).shape.at(0);
  for (Axis& axis : shape | std::views::drop(2)) axis.size = Size::Any();
  return {{shape}};
}

Values Reduce(Step& step) {
  Shape shape = step.Data(0);
  const Sizes axes = step.op().starts_with("Arg") ? Sizes{{step.Int("axis", 0)}} : step.List("axes", 1);
  std::set<size_t> places;
  for (const Size& axis : axes) places.insert(Along(shape, axis));
  if (axes.empty() && step.Int("noop_with_empty_axes", 0) == 0) {
    for (int64_t axis = 0; axis < std::ssize(shape); ++axis) places.insert(Along(shape, {axis}));
  }
  for (const size_t place : places) shape[place] = {};
  return {{step.Int("keepdims", 1) != 0 ? shape : Without(shape, places)}};
}

Values TopK(Step& step) {
  Shape shape = step.Data(0);
  shape[Along(shape, {step.Int("axis", -1)})].size = step.Elements(1).at(0);
  return Values(2, {shape});
}

Values MatMul(Step& step) {
  Shape a = step.Data(0);
  Shape b = step.Data(1);
  if (step.Int("transA", 0) != 0) std::ranges::reverse(a);
  if (step.Int("transB", 0) != 0) std::ranges::reverse(b);
  const size_t in_a = Along(a, {-1});
  const size_t in_b = Along(b, {b.size() == 1 ? -1 : -2});
  const size_t rows = in_a - (in_a > 0);
  const Shape stack = Broadcast(Joined({Part(a, 0, rows)}), Joined({Part(b, 0, in_b)}));
  const Shape product = Joined({stack, Part(a, rows, in_a), Part(b, in_b + 1)});
  return {{step.Has(2) ? Broadcast(product, step.Data(2)) : product}};
}

Values Einsum(Step& step) {
  Require(step.Attribute("equation") != nullptr);
  const std::vector<std::string> sides =
      absl::StrSplit(absl::StrReplaceAll(step.Attribute("equation")->s(), {{" ", ""}, {"...", "."}}), "->");
  const std::vector<std::string> terms = absl::StrSplit(sides[0], ',');
  std::map<char, Shape> named;
  for (size_t i = 0; i < terms.size(); ++i) {
    const Shape& shape = step.Data(i);
    for (size_t at = 0; const char label : terms[i]) {
      const size_t count = label == '.' ? shape.size() + 1 - terms[i].size() : 1;
      named[label] = Broadcast(named[label], Joined({Part(shape, at, at + count)}));
      at += count;
    }
  }
  Shape result;
  for (const char label : sides.at(1)) result = Joined({result, std::exchange(named[label], {})});
  for (const Shape& summed : named | std::views::values) RequireNoUsers(summed);
  return {{result}};
}

Values Recurrent(Step& step) {
  const Shape& steps = step.Data(0);
  Require(step.Int("layout", 0) == 0 && steps.size() == 3);
  RequireNoUsers({{steps[0], steps[2]}});
  if (step.Has(4)) Pair(steps[1], step.Data(4).at(0));
  for (const size_t state : {5, 6}) {
    if (!step.Has(state)) continue;
    Pair(steps[1], step.Data(state).at(1));
    RequireNoUsers(Without(step.Data(state), {1}));
  }
  const Shape last = {step.Peek(2).shape.at(0), steps[1], step.Peek(2).shape.at(2)};
  return {{Joined({Part(steps, 0, 1), last})}, {last}, {last}};
}

Values Gather(Step& step) {
  const Shape& data = step.Data(0);
  const size_t place = Along(data, {step.Int("axis", 0)});
  return {{Joined({Part(data, 0, place), step.Data(1), Part(data, place + 1)})}};
}

Values GatherElements(Step& step) {
  const Shape& data = step.Data(0);
  const Shape& indices = step.Data(1);
  const size_t place = Along(data, {step.Int("axis", 0)});
  for (size_t i = 0; i < data.size(); ++i) {
    if (i != place) Pair(data[i], indices.at(i));
  }
  return {{indices}};
}

Values GatherND(Step& step) {
  const Shape& data = step.Data(0);
  const size_t paired = step.Int("batch_dims", 0);
  const bool own_row = step.Peek(1).places == Value::kFirst;
  const Shape& indices = own_row ? step.Take(1).shape : step.Data(1);
  if (own_row) Require(paired == 0 && data.at(0) == Axis{step.users(), Size()});
  const size_t last = Along(indices, {-1});
  const size_t end = paired + indices[last].size.value();
  for (size_t i = 0; i < paired; ++i) Pair(data.at(i), indices.at(i));
  RequireNoUsers(Part(data, paired + own_row, end));
  return {{Joined({Part(indices, 0, last), Part(data, end)})}};
}

Values OneHot(Step& step) {
  Shape shape = step.Data(0);
  const size_t place = Place({step.Int("axis", -1)}, shape.size() + 1);
  shape.insert(shape.begin() + place, {step.Elements(1).at(0)});
  return {{shape}};
}

Values Transpose(Step& step) {
  const Shape& shape = step.Data(0);
  Shape result;
  for (const Size& axis : step.List("perm", 1)) result.push_back(shape[Place(axis, shape.size())]);
  return {{result.empty() ? Shape(shape.rbegin(), shape.rend()) : result}};
}

Values Reshaped(Step& step) {
  const Shape& shape = step.Peek(0).shape;
  Sizes sizes = step.Elements(1);
  for (size_t i = 0; i < sizes.size(); ++i) {
    if (sizes[i].is(0) && step.Int("allowzero", 0) == 0) sizes[i] = shape.at(i).size;
  }
  return Moved(step, Reshape(shape, std::move(sizes), step.users()));
}

Values Flatten(Step& step) {
  const Shape& shape = step.Data(0);
  const size_t cut = Range({0}, {step.Int("axis", 1)}, std::ssize(shape)).second;
  return {{Reshape(shape, {CountOf(Part(shape, 0, cut)), CountOf(Part(shape, cut))}, step.users())}};
}

Values Squeeze(Step& step) {
  const Shape& shape = step.Data(0);
  std::set<size_t> places;
  for (const Size& axis : step.List("axes", 1)) places.insert(Along(shape, axis));
  if (!places.empty()) return {{Without(shape, places)}};
  Require(!step.Has(1));
  for (size_t place = 0; place < shape.size(); ++place) {
    if (shape[place].size.value() == 1) places.insert(place);
  }
  return {{Without(shape, places)}};
}

Values Unsqueeze(Step& step) {
  Shape shape = step.Peek(0).shape;
  const Sizes axes = step.List("axes", 1);
  std::set<size_t> places;
  for (const Size& axis : axes) places.insert(Place(axis, shape.size() + axes.size()));
  Require(places.size() == axes.size());
  for (const size_t place : places) shape.insert(shape.begin() + place, Axis());
  return Moved(step, shape);
}

Values Expand(Step& step) {
  const Sizes sizes = step.Elements(1);
  Shape shape = Broadcast(step.Peek(0).shape, Shape(sizes.size()));
  for (size_t place = shape.size() - sizes.size(); const Size& size : sizes) {
    Axis& axis = shape[place++];
    if (axis.size != size) axis = Broadcast(axis, Uniform(size));
  }
  return Moved(step, shape);
}

Values Tile(Step& step) {
  Shape shape = step.Data(0);
  const Sizes repeats = step.Elements(1);
  for (size_t i = 0; i < shape.size(); ++i)
    shape[i] =
        shape[i] == Axis() ? Uniform(repeats.at(i)) : Axis{shape[i].size * repeats.at(i), shape[i].stride};
  return {{shape}};
}

Values Concat(Step& step) {
  const bool places = step.Peek(0).places == Value::kAll;
  Shape shape = places ? step.Take(0).shape : step.Data(0);
  const size_t place = Along(shape, {step.Int("axis", 0)});
  if (places) Require(place + 1 == shape.size() && shape[place].size.is(1));
  for (size_t input = 1; input < step.inputs(); ++input) {
    const Shape& next = step.Data(input);
    Require(next.size() == shape.size() && !next[place].stride);
    for (size_t i = 0; i < shape.size(); ++i)
      shape[i] = i == place ? Axis{Sum(shape[i].size, next[i].size)} : Pair(shape[i], next[i]);
  }
  return {{.shape = shape, .places = places ? Value::kFirst : Value::kNone}};
}

Values Split(Step& step) {
  const Shape& shape = step.Data(0);
  const size_t place = Along(shape, {step.Int("axis", 0)});
  const Sizes sizes = step.List("split", 1);
  const std::optional<Size> even = Divide(shape[place].size, {static_cast<int64_t>(step.outputs())});
  Require(std::ranges::none_of(sizes, &Size::counts_users));
  Values parts(step.outputs(), {shape});
  for (size_t i = 0; i < parts.size(); ++i)
    parts[i].shape[place].size = sizes.empty() ? even.value_or(Size::Any()) : sizes.at(i);
  return parts;
}

Values Slice(Step& step) {
  constexpr int64_t kBeyondAnyEnd = 1'000'000'000;  // what tf2onnx writes for "to the end"
  Shape shape = step.Data(0);
  const Sizes starts = step.List("starts", 1);
  const Sizes ends = step.List("ends", 2);
  const Sizes axes = step.List("axes", 3);
  const Sizes steps = step.Has(4) ? step.Elements(4) : Sizes(starts.size());
  for (int64_t i = 0; i < std::ssize(starts); ++i) {
    Axis& axis = shape[Place(axes.empty() ? Size{i} : axes.at(i), shape.size())];
    const auto& [start, end, stride] = std::tie(starts[i], ends.at(i), steps.at(i));
    if (start.is(0) && stride.is(1) && (end == axis.size || (end.known() && end.factor >= kBeyondAnyEnd)))
      continue;
    Require(!axis.stride && !start.counts_users() && !end.counts_users() && !stride.counts_users());
    if (!axis.size.known() || !start.known() || !end.known() || !stride.is(1)) {
      axis.size = Size::Any();
      continue;
    }
    const auto [from, to] = Range(start, end, axis.size.value());
    axis.size = {to - from};
  }
  return {{shape}};
}

Values Pad(Step& step) {
  Shape shape = step.Data(0);
  const Sizes pads = step.List("pads", 1);
  Require(!step.Has(3) && pads.size() == 2 * shape.size() && std::ranges::none_of(pads, &Size::counts_users));
  for (size_t i = 0; i < shape.size(); ++i) {
    if (pads[i].is(0) && pads[shape.size() + i].is(0)) continue;
    Require(!shape[i].stride);
    shape[i].size = Sum(shape[i].size, Sum(pads[i], pads[shape.size() + i]));
  }
  return {{shape}};
}

using Rule = Values (*)(Step&);

std::map<std::string_view, Rule> AllRules() {
  const std::pair<std::string_view, Rule> groups[] = {
      {"Abs Add And Atan BitShift BitwiseAnd BitwiseOr BitwiseXor CategoryMapper Ceil Celu Clip Cos Div Elu "
       "Equal Erf Exp Floor Gelu Greater GreaterOrEqual HardSigmoid HardSwish IsInf IsNaN LabelEncoder "
       "LeakyRelu Less LessOrEqual Log Max Mean Min Mish Mod Mul Neg Not Or Pow PRelu Reciprocal Relu Round "
       "Selu Sigmoid Sign Sin Softplus Softsign Sqrt Sub Sum Swish Tanh Where Xor",
       Elementwise},
      {"ArgMax ArgMin ReduceL1 ReduceL2 ReduceLogSum ReduceLogSumExp ReduceMax ReduceMean ReduceMin "
       "ReduceProd ReduceSum ReduceSumSquare",
       Reduce},
      {"AveragePool BatchNormalization Conv GlobalAveragePool GlobalMaxPool InstanceNormalization MaxPool",
       ByChannel},
      {"CumSum Hardmax LogSoftmax LpNormalization Softmax", AlongOneAxis},
      {"LayerNormalization RMSNormalization Trilu", AlongLastAxes},
      {"Cast CastLike Identity", Unchanged},
      {"DequantizeLinear QuantizeLinear", Quantise},
      {"GRU LSTM RNN", Recurrent},
      {"Gemm MatMul", MatMul},
      {"Concat", Concat},
      {"Constant", Constant},
      {"ConstantOfShape", ConstantOfShape},
      {"Einsum", Einsum},
      {"Expand", Expand},
      {"Flatten", Flatten},
      {"Gather", Gather},
      {"GatherElements", GatherElements},
      {"GatherND", GatherND},
      {"OneHot", OneHot},
      {"Pad", Pad},
      {"Range", Counting},
      {"Reshape", Reshaped},
      {"Shape", ShapeOf},
      {"Slice", Slice},
      {"Split", Split},
      {"Squeeze", Squeeze},
      {"Tile", Tile},
      {"TopK", TopK},
      {"Transpose", Transpose},
      {"Unsqueeze", Unsqueeze}};
  std::map<std::string_view, Rule> rules;
  for (const auto& [names, rule] : groups) {
    for (const std::string_view name : absl::StrSplit(names, ' ')) rules[name] = rule;
  }
  return rules;
}

}  // namespace

std::vector<Value> Apply(Step& step) {
  static const absl::NoDestructor rules(AllRules());
  std::optional<Sizes> elements = WorkOut(step);
  if (elements) step.AllowCounts();
  Values outputs = rules->at(step.op())(step);
  if (elements) outputs[0].elements = std::move(elements);
  step.RequireOthersShared();
  for (const Value& output : outputs) RequireSound(output.shape, step.users());
  return outputs;
}

}  // namespace genpin::batch
