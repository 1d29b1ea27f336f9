#include "roles/gateway/request/answer_values.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "search/filter/selection.h"

namespace genpin {
namespace {

bool HoldsStrings(const pb::Attribute& attribute) { return attribute.type() == pb::Attribute::STRING; }

}  // namespace

absl::StatusOr<std::vector<uint32_t>> ReturnedAttributes(const v1::CandidatesRequest& request,
                                                         const Schema& schema) {
  std::vector<uint32_t> numbers;
  for (const std::string& name : request.return_attributes()) {
    const absl::StatusOr<uint32_t> number = AttributeNumber(name, schema);
    if (!number.ok()) return Annotate(number.status(), "return_attributes");
    if (std::ranges::count(numbers, *number) > 0)
      return absl::InvalidArgumentError(absl::StrFormat("return_attributes names \"%s\" twice", name));
    const pb::Attribute& attribute = schema[static_cast<int>(*number)];
    if (HoldsStrings(attribute) && attribute.values() > 0 && attribute.text_bytes() == 0) {
      return absl::FailedPreconditionError(absl::StrFormat(
          "return_attributes: this generation's index was built before 0.8.0, and has only hashes of the "
          "strings of \"%s\"; build and publish it again",
          name));
    }
    numbers.push_back(*number);
  }
  return numbers;
}

AnswerValues::AnswerValues(const Schema& schema, std::vector<uint32_t> returned, size_t items)
    : schema_(schema), returned_(std::move(returned)), items_(items), cells_(items * returned_.size()) {
  for (const uint32_t number : returned_) attributes_ |= uint64_t{1} << number;
}

void AnswerValues::Add(std::span<const uint32_t> places, FoundValues found) {
  too_large_ |= found.too_large;
  const auto reply = static_cast<uint32_t>(replies_.size());
  const FoundValues& kept = replies_.emplace_back(std::move(found));
  std::span<const Value> values = kept.values;
  const size_t each = returned_.size();
  for (size_t i = 0; i < kept.counts.size(); ++i) {
    if (kept.counts[i] == FoundValues::kNotHere) continue;
    Cell& cell = cells_[(places[i / each] * each) + (i % each)];
    found_items_ += i % each == 0 && cell.reply == kNoReply ? 1 : 0;
    cell = {std::exchange(values, values.subspan(kept.counts[i])).first(kept.counts[i]), reply};
  }
}

const AnswerValues::Cell& AnswerValues::CellOf(size_t item, uint32_t attribute) const {
  return cells_[(item * returned_.size()) + std::popcount(attributes_ & ((uint64_t{1} << attribute) - 1))];
}

std::optional<std::string_view> AnswerValues::TextOf(const Cell& cell, Value value) const {
  std::optional<std::string_view> text = replies_[cell.reply].texts.Find(value);
  for (size_t reply = 0; !text && reply < replies_.size(); ++reply) text = replies_[reply].texts.Find(value);
  return text;
}

void AnswerValues::ForEachLacked(absl::FunctionRef<void(size_t, uint32_t, Value)> visit) const {
  for (const uint32_t number : returned_) {
    for (size_t item = 0; HoldsStrings(AttributeOf(number)) && item < items_; ++item) {
      const Cell& cell = CellOf(item, number);
      for (const Value value : cell.values) {
        if (!TextOf(cell, value)) visit(item, number, value);
      }
    }
  }
}

std::vector<Value> AnswerValues::LackedTexts() const {
  std::vector<Value> lacked;
  ForEachLacked([&](size_t, uint32_t, Value value) { lacked.push_back(value); });
  std::ranges::sort(lacked);
  lacked.erase(std::ranges::unique(lacked).begin(), lacked.end());
  return lacked;
}

absl::Status AnswerValues::WhyTextsLack(std::span<const int64_t> ids) const {
  absl::Status why;
  ForEachLacked([&](size_t item, uint32_t attribute, Value) {
    if (!why.ok()) return;
    why = absl::FailedPreconditionError(absl::StrFormat(
        "return_attributes: a release before 0.8.0 wrote the \"%s\" of item %d, and kept only a hash of that "
        "string; give it again with `genpin items set`, or publish an export that has it",
        AttributeOf(attribute).name(), ids[item]));
  });
  return why;
}

size_t AnswerValues::MostBytes() const {
  constexpr size_t kAround = 4;  // a field's tag and its length
  size_t bytes = 0;
  for (const uint32_t number : returned_) {
    const pb::Attribute& attribute = AttributeOf(number);
    bytes += (3 * kAround) + attribute.name().size() + (items_ * 3 * kAround);
    for (size_t item = 0; item < items_; ++item) {
      const Cell& cell = CellOf(item, number);
      for (const Value value : cell.values)
        bytes += HoldsStrings(attribute) ? kAround + TextOf(cell, value).value_or("").size() : sizeof value;
    }
  }
  return bytes;
}

void AnswerValues::WriteTo(v1::CandidatesResponse& response) const {
  for (const uint32_t number : returned_) {
    const pb::Attribute& attribute = AttributeOf(number);
    v1::CandidatesResponse::AttributeColumn& column = *response.add_attributes();
    column.set_name(attribute.name());
    column.mutable_values()->Reserve(static_cast<int>(items_));
    for (size_t item = 0; item < items_; ++item) {
      const Cell& cell = CellOf(item, number);
      v1::CandidatesResponse::AttributeValue& shown = *column.add_values();
      shown.set_list(attribute.list());
      for (const Value value : cell.values) {
        if (HoldsStrings(attribute)) shown.add_strings(TextOf(cell, value).value_or(""));
        if (attribute.type() == pb::Attribute::INT64) shown.add_ints(value);
        if (attribute.type() == pb::Attribute::FLOAT) shown.add_floats(FloatOf(value));
      }
    }
  }
}

}  // namespace genpin
