// One node of a graph, as the proof that users stay apart sees it.
#pragma once

#include <onnx/onnx_pb.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "commands/publish/batching/batch_axes.h"

namespace genpin::batch {

using Sizes = std::vector<Size>;

// A tensor with more values is no shape, nor a list of axes.
inline constexpr int64_t kMostElements = 16;

struct Value {
  // As in `x[arange(users), last]`: for all its values, or for the first along its last axis.
  enum Places { kNone, kAll, kFirst };

  Shape shape;
  std::optional<Sizes> elements;  // of a few integers that no request decides
  Places places = kNone;          // which of its values are their user's place in the batch
};

Value ValueOf(const onnx::TensorProto& constant);

class Step {
 public:
  // An input that is left out is null.
  Step(const onnx::NodeProto& node, std::vector<const Value*> inputs, int64_t opset, Size users);

  const std::string& op() const { return node_.op_type(); }
  int64_t opset() const { return opset_; }
  const Size& users() const { return users_; }
  size_t inputs() const { return inputs_.size(); }
  size_t outputs() const { return node_.output_size(); }
  bool Has(size_t input) const { return input < inputs() && inputs_[input] != nullptr; }

  // Null if it is absent.
  const onnx::AttributeProto* Attribute(std::string_view name) const;
  int64_t Int(std::string_view attribute, int64_t usual) const;
  // From an attribute, or from the input that later opsets have in its place. Empty if there is neither.
  Sizes List(std::string_view attribute, size_t input);

  // Says that the rule accounts for an input, whatever it holds. Any other must be the same in every batch.
  const Value& Take(size_t input);
  // Of an input that is computed with, so that the batch's size or order must not show in its values.
  const Shape& Data(size_t input);
  // Of an input that no request decides. They may count users.
  Sizes Elements(size_t input);
  // Lets the inputs' elements count users, since the output's elements are worked out from them.
  void AllowCounts() { counts_allowed_ = true; }
  void RequireOthersShared();

  const Value& Peek(size_t input) const;

 private:
  const onnx::NodeProto& node_;
  std::vector<const Value*> inputs_;
  std::vector<bool> taken_;
  int64_t opset_;
  Size users_;
  bool counts_allowed_ = false;
};

// A place among so many, which may be counted from the end.
size_t Place(const Size& index, size_t count);
// The places that a slice with a step of 1 keeps among so many, from the first to the one past the last.
std::pair<int64_t, int64_t> Range(const Size& start, const Size& end, int64_t count);

// The elements of the first output, if the node does arithmetic on shapes (batch_sizes.cc).
std::optional<Sizes> WorkOut(Step& step);
// The node's first outputs (batch_rules.cc).
std::vector<Value> Apply(Step& step);

}  // namespace genpin::batch
