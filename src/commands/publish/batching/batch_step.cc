#include "commands/publish/batching/batch_step.h"

#include <onnx/defs/tensor_proto_util.h>

#include <algorithm>

namespace genpin::batch {
namespace {

Sizes SizesOf(const auto& integers) {
  Sizes sizes;
  for (const int64_t value : integers) sizes.push_back({value});
  return sizes;
}

}  // namespace

Value ValueOf(const onnx::TensorProto& constant) {
  Value value;
  for (const int64_t size : constant.dims()) value.shape.push_back({{size}});
  if (CountOf(value.shape).value() > kMostElements) return value;
  if (constant.data_type() == onnx::TensorProto::INT64)
    value.elements = SizesOf(onnx::ParseData<int64_t>(&constant));
  if (constant.data_type() == onnx::TensorProto::INT32)
    value.elements = SizesOf(onnx::ParseData<int32_t>(&constant));
  return value;
}

Step::Step(const onnx::NodeProto& node, std::vector<const Value*> inputs, int64_t opset, Size users)
    : node_(node),
      inputs_(std::move(inputs)),
      taken_(inputs_.size()),
      opset_(opset),
      users_(std::move(users)) {}

const onnx::AttributeProto* Step::Attribute(std::string_view name) const {
  const auto found = std::ranges::find(node_.attribute(), name, &onnx::AttributeProto::name);
  return found == node_.attribute().end() ? nullptr : &*found;
}

int64_t Step::Int(std::string_view attribute, int64_t usual) const {
  const onnx::AttributeProto* const found = Attribute(attribute);
  return found == nullptr ? usual : found->i();
}

Sizes Step::List(std::string_view attribute, size_t input) {
  if (Has(input)) return Elements(input);
  const onnx::AttributeProto* const found = Attribute(attribute);
  return found == nullptr ? Sizes() : SizesOf(found->ints());
}

const Value& Step::Peek(size_t input) const {
  Require(Has(input));
  return *inputs_[input];
}

const Value& Step::Take(size_t input) {
  taken_.at(input) = true;
  return Peek(input);
}

const Shape& Step::Data(size_t input) {
  const Value& value = Take(input);
  Require(value.places == Value::kNone);
  Require(counts_allowed_ || !value.elements || std::ranges::none_of(*value.elements, &Size::counts_users));
  return value.shape;
}

Sizes Step::Elements(size_t input) {
  const Value& value = Take(input);
  if (value.elements) return *value.elements;
  RequireNoUsers(Data(input));
  const int64_t count = CountOf(value.shape).value();
  Require(count <= kMostElements);
  Sizes unknown(count);
  std::ranges::generate(unknown, Size::Any);
  return unknown;
}

void Step::RequireOthersShared() {
  for (size_t input = 0; input < inputs(); ++input) {
    if (Has(input) && !taken_[input]) RequireNoUsers(Data(input));
  }
}

size_t Place(const Size& index, size_t count) {
  const size_t place = index.value() + (index.value() < 0 ? count : 0);
  Require(place < count);
  return place;
}

std::pair<int64_t, int64_t> Range(const Size& start, const Size& end, int64_t count) {
  const auto clamped = [&](int64_t at) { return std::clamp<int64_t>(at < 0 ? at + count : at, 0, count); };
  return {clamped(start.value()), std::max(clamped(start.value()), clamped(end.value()))};
}

}  // namespace genpin::batch
