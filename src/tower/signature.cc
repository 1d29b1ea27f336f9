#include "tower/signature.h"

#include <algorithm>
#include <cfloat>
#include <cmath>
#include <ranges>
#include <utility>

#include "absl/algorithm/container.h"
#include "absl/strings/str_format.h"
#include "base/finite.h"
#include "base/status.h"
#include "tower/complaints.h"
#include "tower/element_types.h"
#include "tower/process/arena.h"

namespace genpin {
namespace {

constexpr auto kString = ONNX_TENSOR_ELEMENT_DATA_TYPE_STRING;

absl::StatusOr<FeatureInput> FeatureOf(const std::string& name, const Port& port, const Port& history) {
  if ((!IsNumeric(port.type) && port.type != kString) || port.shape.empty() ||
      std::count_if(port.shape.begin() + 1, port.shape.end(), [](int64_t size) { return size <= 0; }) > 1) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "its input %s cannot be filled from a request's features; export it as numbers or strings, with the "
        "batch as the first axis and at most one other axis of free size",
        name));
  }
  FeatureInput feature{
      .name = name, .type = port.type, .row_shape = {port.shape.begin() + 1, port.shape.end()}};
  for (const int64_t size : feature.row_shape) {
    feature.step *= std::max<int64_t>(size, 1);
    feature.free |= size <= 0;
  }
  feature.per_item = feature.free && port.shape[1] <= 0 && history.axis_names.size() == 2 &&
                     !port.axis_names[1].empty() && port.axis_names[1] == history.axis_names[1];
  return feature;
}

template <typename T>
bool AllFit(std::span<const int64_t> values) {
  return std::ranges::all_of(
      values, [](int64_t value) { return static_cast<int64_t>(static_cast<T>(value)) == value; });
}

bool IsExactAsDouble(int64_t value) {
  const auto rounded = static_cast<double>(value);
  return rounded < 0x1p63 && static_cast<int64_t>(rounded) == value;
}

// Under a fixed history length, a caller may also have padded or cut a feature for each view itself.
bool IsFitted(const FeatureInput& input, const v1::Feature& feature) {
  return input.per_item && !input.free && SizeOf(feature) == input.step * input.row_shape[0];
}

absl::Status CheckFeature(const FeatureInput& input, const v1::CandidatesRequest& request) {
  const auto refuse = [&](std::string_view why) {
    return absl::InvalidArgumentError(absl::StrFormat("the tower needs the feature %s%s", input.name, why));
  };
  const auto found = request.features().find(input.name);
  if (found == request.features().end()) return refuse(", which is missing; add it to `features`");
  const v1::Feature& feature = found->second;
  if (!IsFinite(feature)) {
    return absl::InvalidArgumentError(
        absl::StrFormat("feature \"%.64s\" has a NaN or infinite value", input.name));
  }
  const size_t size = SizeOf(feature);
  if (input.free && !input.per_item) {
    if (size % input.step != 0) return refuse(absl::StrFormat(" with a multiple of %d values", input.step));
  } else if (const size_t needed = input.step * (input.per_item ? request.item_ids_size() : 1);
             size != needed && !IsFitted(input, feature)) {
    return refuse(absl::StrFormat(" with %d values, not %d", needed, size));
  }
  if (input.type == kString)
    return std::cmp_equal(feature.strings_size(), size) ? absl::OkStatus() : refuse(" as `strings`");
  bool fits = feature.strings().empty();
  if (input.type == ONNX_TENSOR_ELEMENT_DATA_TYPE_DOUBLE) {
    // `floats` arrive rounded, and nothing tells what they lost.
    fits &=
        feature.floats_size() <= feature.doubles_size() && absl::c_all_of(feature.ints(), IsExactAsDouble);
    return fits ? absl::OkStatus() : refuse(" as `doubles`, or as `ints` that a float64 holds exactly");
  }
  if (IsFloat(input.type)) {
    fits &= absl::c_all_of(feature.doubles(), [](double value) { return std::abs(value) <= FLT_MAX; });
    return fits ? absl::OkStatus() : refuse(" as `floats`, `ints`, or `doubles` within a float32's range");
  }
  fits &= feature.floats().empty() && feature.doubles().empty();
  WithElementType(input.type, [&]<typename T>(T) {
    if constexpr (std::is_integral_v<T>) fits &= AllFit<T>(feature.ints());
  });
  return fits ? absl::OkStatus() : refuse(" as `ints` within the range of its input's type");
}

Ort::Value NewTensor(const std::vector<int64_t>& shape, ONNXTensorElementDataType type) {
  return Ort::Value::CreateTensor(Arena::Allocator(), shape.data(), shape.size(), type);
}

// Fills all but `used` of the row with `padding`, and returns the rest.
template <typename T>
std::span<T> Pad(std::span<T> row, size_t used, bool left, T padding) {
  std::ranges::fill(left ? row.first(row.size() - used) : row.subspan(used), padding);
  return left ? row.last(used) : row.first(used);
}

// Copies the last values, as many as there is room for.
template <typename T>
void CopyNewest(const auto& values, std::span<T> out) {
  ConvertAll(std::span(values).last(out.size()), out);
}

void KeepNewest(auto& values, size_t count) {
  values.erase(values.begin(), values.end() - std::min<size_t>(count, values.size()));
}

void DropNewest(auto& values, size_t count) {
  values.erase(values.end() - std::min<size_t>(count, values.size()), values.end());
}

}  // namespace

size_t SizeOf(const v1::Feature& feature) {
  return feature.ints_size() + std::max(feature.floats_size(), feature.doubles_size()) +
         feature.strings_size();
}

bool IsFinite(const v1::Feature& feature) {
  // `floats` that repeat `doubles` may have overflowed, and are not read.
  if (feature.doubles().empty()) return AllFinite(feature.floats());
  return absl::c_all_of(feature.doubles(), [](double value) { return std::isfinite(value); });
}

absl::StatusOr<Signature> Signature::Of(const PortsByName& inputs, const pb::TowerPorts& ports) {
  Signature signature;
  PortsByName others = inputs;
  for (const auto& [kind, name] : {std::pair(HistoryInput::kIds, ports.ids_input()),
                                   {HistoryInput::kWeights, ports.weights_input()},
                                   {HistoryInput::kMask, ports.mask_input()},
                                   {HistoryInput::kPaddingMask, ports.padding_mask_input()},
                                   {HistoryInput::kLength, ports.length_input()}}) {
    if (name.empty() && kind != HistoryInput::kIds) continue;
    const auto input = others.extract(name);
    if (input.empty()) return absl::FailedPreconditionError("it has no input named " + name);
    const std::vector<int64_t>& shape = input.mapped().shape;
    if (!shape.empty()) signature.fixed_batch_ = std::max<int64_t>(signature.fixed_batch_, shape[0]);
    if (shape.size() == 2 && kind != HistoryInput::kLength)
      signature.fixed_history_ = std::max<int64_t>(signature.fixed_history_, shape[1]);
    signature.history_.push_back({kind, name, input.mapped()});
  }
  const Port& ids = signature.history_[0].port;
  signature.narrow_ids_ = ids.type == ONNX_TENSOR_ELEMENT_DATA_TYPE_INT32;
  signature.pad_left_ = ports.padding() == pb::TowerPorts::LEFT;
  signature.padding_id_ = ports.padding_id();

  Complaints complaints;
  if (signature.narrow_ids_ && !std::in_range<int32_t>(ports.padding_id()))
    complaints.Add("the padding id %d does not fit its int32 ids", ports.padding_id());
  for (const auto& [name, port] : others) {
    absl::StatusOr<FeatureInput> feature = FeatureOf(name, port, ids);
    // One that cannot hold a row for each request is a weight.
    if (port.has_default &&
        (!feature.ok() || (port.shape[0] > 0 && std::cmp_not_equal(port.shape[0], signature.fixed_batch_))))
      continue;
    complaints.Add(feature.status());
    if (!feature.ok()) continue;
    feature->optional = port.has_default;
    const bool listed = absl::c_linear_search(ports.view_features(), name);
    if (signature.fixed_history_ == 0) {
      feature->per_item |= feature->free && listed;
    } else {
      feature->per_item = listed && !feature->free && port.shape.size() > 1 &&
                          std::cmp_equal(port.shape[1], signature.fixed_history_);
      if (feature->per_item) feature->step /= signature.fixed_history_;
    }
    signature.features_.push_back(*std::move(feature));
  }
  RETURN_IF_ERROR(complaints.status());
  return signature;
}

absl::Status Signature::Accepts(const v1::CandidatesRequest& request) const {
  if (narrow_ids_ && !AllFit<int32_t>(request.item_ids()))
    return absl::InvalidArgumentError("the tower takes int32 ids, and item_ids has one outside that range");
  Complaints complaints;
  for (const FeatureInput& input : FeaturesOf(request)) complaints.Add(CheckFeature(input, request));
  const absl::Status status = complaints.status();
  return status.ok() ? status : absl::InvalidArgumentError(status.message());
}

size_t Signature::Slots(const v1::CandidatesRequest& request) const {
  return fixed_history_ > 0 ? fixed_history_ : std::max(request.item_ids_size(), 1);
}

bool Signature::CanShareBatch(const v1::CandidatesRequest& a, const v1::CandidatesRequest& b) const {
  return std::ranges::all_of(features_, [&](const FeatureInput& input) {
    if (input.optional && !(a.features().contains(input.name) && b.features().contains(input.name)))
      return a.features().contains(input.name) == b.features().contains(input.name);
    return !input.free || input.per_item ||
           SizeOf(a.features().at(input.name)) == SizeOf(b.features().at(input.name));
  });
}

v1::CandidatesRequest Signature::Shorten(const v1::CandidatesRequest& request, size_t views) const {
  v1::CandidatesRequest shorter = request;
  KeepNewest(*shorter.mutable_item_ids(), views);
  KeepNewest(*shorter.mutable_weights(), views);
  for (const FeatureInput& input : FeaturesOf(request)) {
    v1::Feature& feature = (*shorter.mutable_features())[input.name];
    if (input.per_item) {
      KeepNewest(*feature.mutable_ints(), views * input.step);
      KeepNewest(*feature.mutable_floats(), views * input.step);
      KeepNewest(*feature.mutable_doubles(), views * input.step);
      KeepNewest(*feature.mutable_strings(), views * input.step);
    } else if (!request.features().contains(input.name)) {
      for (size_t i = 0; i < input.step; ++i)
        input.type == kString ? feature.add_strings("") : feature.add_ints(0);
    }
  }
  return shorter;
}

v1::CandidatesRequest Signature::WithoutNewest(const v1::CandidatesRequest& request, size_t views) const {
  // Of a feature that its sender has cut, the older values are not known.
  const bool cut = std::ranges::any_of(FeaturesOf(request), [&](const FeatureInput& input) {
    return IsFitted(input, request.features().at(input.name));
  });
  v1::CandidatesRequest earlier = cut ? Shorten(request, fixed_history_) : request;
  DropNewest(*earlier.mutable_item_ids(), views);
  DropNewest(*earlier.mutable_weights(), views);
  for (const FeatureInput& input : FeaturesOf(request)) {
    if (!input.per_item) continue;
    v1::Feature& feature = earlier.mutable_features()->at(input.name);
    DropNewest(*feature.mutable_ints(), views * input.step);
    DropNewest(*feature.mutable_floats(), views * input.step);
    DropNewest(*feature.mutable_doubles(), views * input.step);
    DropNewest(*feature.mutable_strings(), views * input.step);
  }
  return earlier;
}

std::vector<std::string> Signature::OptionalFeatures() const {
  std::vector<std::string> names;
  for (const FeatureInput& input : features_) {
    if (input.optional) names.push_back(input.name);
  }
  return names;
}

void Signature::CopyInputs(const v1::CandidatesRequest& request, v1::CandidatesRequest& copy) const {
  *copy.mutable_item_ids() = request.item_ids();
  *copy.mutable_weights() = request.weights();
  for (const FeatureInput& input : FeaturesOf(request)) {
    const v1::Feature& given = request.features().at(input.name);
    v1::Feature& feature = (*copy.mutable_features())[input.name];
    *feature.mutable_ints() = given.ints();
    *feature.mutable_floats() = given.floats();
    *feature.mutable_doubles() = given.doubles();
    *feature.mutable_strings() = given.strings();
  }
}

Ort::Value Signature::FillHistory(const HistoryInput& input, Requests rows, size_t slots) const {
  const size_t width = input.kind == HistoryInput::kLength ? 1 : slots;
  std::vector<int64_t> shape = {std::ssize(rows), static_cast<int64_t>(width)};
  if (input.kind == HistoryInput::kLength && input.port.shape.size() < 2) shape.pop_back();
  Ort::Value tensor = NewTensor(shape, input.port.type);
  if (input.port.type == kString) {
    HistoryInput numeric = input;
    numeric.port.type = ONNX_TENSOR_ELEMENT_DATA_TYPE_INT64;
    const Ort::Value ids = FillHistory(numeric, rows, slots);
    for (size_t i = 0; i < rows.size() * width; ++i)
      tensor.FillStringTensorElement(std::to_string(ids.GetTensorData<int64_t>()[i]).c_str(), i);
  }
  WithElementType(input.port.type, [&]<typename T>(T) {
    T* next = tensor.GetTensorMutableData<T>();
    for (const v1::CandidatesRequest* request : rows) {
      const std::span row(std::exchange(next, next + width), width);
      const size_t views = std::min<size_t>(request->item_ids_size(), slots);
      const auto pad_with = [&](int64_t padding) { return Pad(row, views, pad_left_, Convert<T>(padding)); };
      if (input.kind == HistoryInput::kIds) {
        CopyNewest(request->item_ids(), pad_with(padding_id_));
      } else if (input.kind == HistoryInput::kLength) {
        row[0] = Convert<T>(views);
      } else if (input.kind == HistoryInput::kWeights && !request->weights().empty()) {
        CopyNewest(request->weights(), pad_with(0));
      } else {
        const bool marks_padding = input.kind == HistoryInput::kPaddingMask;
        std::ranges::fill(pad_with(marks_padding), Convert<T>(!marks_padding));
      }
    }
  });
  return tensor;
}

Ort::Value Signature::FillFeature(const FeatureInput& input, Requests rows, size_t slots) const {
  const size_t width = input.per_item ? slots * input.step : SizeOf(rows[0]->features().at(input.name));
  std::vector<int64_t> shape = {std::ssize(rows)};
  for (const int64_t size : input.row_shape) {
    shape.push_back(size > 0 ? size : static_cast<int64_t>(width / input.step));
  }
  Ort::Value tensor = NewTensor(shape, input.type);
  for (size_t row = 0; row < rows.size(); ++row) {
    const v1::Feature& feature = rows[row]->features().at(input.name);
    const size_t used = std::min(SizeOf(feature), width);
    // A new tensor of strings holds empty ones.
    for (size_t i = (row * width) + (pad_left_ ? width - used : 0);
         const std::string& text : feature.strings() | std::views::drop(SizeOf(feature) - used))
      std::ranges::copy(text, tensor.GetResizedStringTensorElementBuffer(i++, text.size()));
    WithElementType(input.type, [&]<typename T>(T zero) {
      const std::span out =
          Pad(std::span(tensor.GetTensorMutableData<T>() + (row * width), width), used, pad_left_, zero);
      if (!feature.doubles().empty()) {
        CopyNewest(feature.doubles(), out);
      } else {
        feature.ints().empty() ? CopyNewest(feature.floats(), out) : CopyNewest(feature.ints(), out);
      }
    });
  }
  return tensor;
}

std::vector<Ort::Value> Signature::Fill(Requests requests, size_t slots) const {
  // A fixed batch is filled up with a request that is known to suit the tower as well as any in it.
  std::vector<const v1::CandidatesRequest*> rows(requests.begin(), requests.end());
  rows.resize(std::max(rows.size(), fixed_batch_), requests[0]);
  std::vector<Ort::Value> tensors;
  tensors.reserve(history_.size() + features_.size());
  for (const HistoryInput& input : history_) tensors.push_back(FillHistory(input, rows, slots));
  for (const FeatureInput& input : FeaturesOf(*requests[0]))
    tensors.push_back(FillFeature(input, rows, slots));
  return tensors;
}

std::vector<const char*> Signature::NamesFor(const v1::CandidatesRequest& request) const {
  std::vector<const char*> names;
  names.reserve(history_.size() + features_.size());
  for (const HistoryInput& input : history_) names.push_back(input.name.c_str());
  for (const FeatureInput& input : FeaturesOf(request)) names.push_back(input.name.c_str());
  return names;
}

}  // namespace genpin
