// The arithmetic that exporters do on shapes. Only integers have elements, and so does what is made of them.

#include <algorithm>
#include <utility>

#include "absl/algorithm/container.h"
#include "commands/publish/batching/batch_step.h"

namespace genpin::batch {
namespace {

Size Combine(const std::string& op, const Sizes& operands) {
  const Size& a = operands.front();
  const Size& b = operands.back();
  if (op == "Mul") return a * b;
  if (op == "Div" && Divide(a, b)) return *Divide(a, b);
  if (op == "Abs" && a.positive()) return a;
  if (op == "Max" && operands.size() == 2) {
    if (a == b || (a.positive() && b.is(1))) return a;
    if (a.is(1) && b.positive()) return b;
  }
  if (op == "Where" && a.known()) return a.is(0) ? b : operands.at(1);
  if (op == "Equal" && (a == b || (a.known() && b.known()) || (a.positive() && b.is(-1)))) return {a == b};
  const auto small = [](const Size& size) { return size.known() && std::in_range<int32_t>(size.factor); };
  if (small(a) && small(b)) {
    if (op == "Add") return {a.factor + b.factor};
    if (op == "Sub") return {a.factor - b.factor};
    if (op == "Div" && b.positive()) return {a.factor / b.factor};
    if (op == "Mod" && a.positive() && b.positive()) return {a.factor % b.factor};
  }
  Require(std::ranges::none_of(operands, &Size::counts_users));
  return Size::Any();
}

Sizes CombineEach(Step& step) {
  std::vector<Sizes> inputs;
  size_t count = 1;
  for (size_t i = 0; i < step.inputs(); ++i) {
    if (const size_t size = inputs.emplace_back(step.Elements(i)).size(); size != 1) count = size;
  }
  Sizes results;
  for (size_t at = 0; at < count; ++at) {
    Sizes operands;
    for (const Sizes& input : inputs) operands.push_back(input.at(input.size() == 1 ? 0 : at));
    results.push_back(Combine(step.op(), operands));
  }
  return results;
}

// Of a node whose first input has elements.
std::optional<Sizes> Rearrange(Step& step, const Sizes& first) {
  const std::string& op = step.op();
  if (op == "Identity" || op == "Squeeze" || op == "Unsqueeze" || op == "Reshape") return first;
  if (op == "Cast") {
    const bool fits = absl::c_all_of(first, [](const Size& it) { return std::in_range<int32_t>(it.factor); });
    const int64_t to = step.Int("to", 0);
    if (to == onnx::TensorProto::INT64 || (to == onnx::TensorProto::INT32 && fits)) return first;
  } else if (op == "ReduceProd" && step.Int("noop_with_empty_axes", 0) == 0) {
    return Sizes{absl::c_accumulate(first, Size(), std::multiplies())};
  } else if (op == "Gather") {
    Sizes picked;
    for (const Size& index : step.Elements(1)) picked.push_back(first[Place(index, first.size())]);
    return picked;
  } else if (op == "Slice" && (!step.Has(4) || step.Elements(4).at(0).is(1))) {
    const auto [from, to] =
        Range(step.List("starts", 1).at(0), step.List("ends", 2).at(0), std::ssize(first));
    return Sizes(first.begin() + from, first.begin() + to);
  }
  return std::nullopt;
}

}  // namespace

std::optional<Sizes> WorkOut(Step& step) {
  const std::string& op = step.op();
  bool integers = false;
  for (size_t i = 0; i < step.inputs(); ++i) {
    if (!step.Has(i)) continue;
    const Value& input = step.Peek(i);
    const Size count = CountOf(input.shape);
    if (HasUsers(input.shape) || input.shape.size() > 1 || !count.known() || count.factor > kMostElements)
      return std::nullopt;
    integers |= input.elements && (op != "Where" || i > 0);
  }
  if (!integers) return std::nullopt;
  for (const std::string_view name : {"Abs", "Add", "Div", "Equal", "Max", "Mod", "Mul", "Sub", "Where"}) {
    if (op == name) return CombineEach(step);
  }
  if (op == "Concat") {
    Sizes all;
    for (size_t i = 0; i < step.inputs(); ++i) std::ranges::copy(step.Elements(i), std::back_inserter(all));
    return all;
  }
  const std::optional<Sizes>& first = step.Peek(0).elements;
  return first ? Rearrange(step, *first) : std::nullopt;
}

}  // namespace genpin::batch
