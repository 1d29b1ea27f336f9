#include "roles/controller/items/given_columns.h"

#include <cmath>
#include <optional>

#include "absl/functional/function_ref.h"
#include "absl/strings/str_format.h"
#include "base/status.h"
#include "base/text.h"
#include "genpin/v1/items.pb.h"
#include "google/protobuf/io/coded_stream.h"
#include "google/protobuf/wire_format_lite.h"

namespace genpin {
namespace {

using google::protobuf::internal::WireFormatLite;

absl::Status Malformed() { return absl::InvalidArgumentError("the request is malformed"); }

// Gives `visit` each element of a field of messages or strings, and parses the other fields into `rest`.
absl::Status Split(std::string_view wire, int field, absl::FunctionRef<absl::Status(std::string_view)> visit,
                   google::protobuf::MessageLite& rest) {
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(wire.data()),
                                               static_cast<int>(wire.size()));
  std::string element;
  std::string others;
  for (size_t start = 0; start < wire.size(); start = input.CurrentPosition()) {
    const uint32_t tag = input.ReadTag();
    if (tag == WireFormatLite::MakeTag(field, WireFormatLite::WIRETYPE_LENGTH_DELIMITED)) {
      if (!WireFormatLite::ReadBytes(&input, &element)) return Malformed();
      RETURN_IF_ERROR(visit(element));
    } else {
      if (!WireFormatLite::SkipField(&input, tag)) return Malformed();
      others += wire.substr(start, input.CurrentPosition() - start);
    }
  }
  return rest.ParseFromString(others) ? absl::OkStatus() : Malformed();
}

// Each cell's numbers, and the Values of its strings.
using CellVisitor = absl::FunctionRef<absl::Status(const v1::AttributeValue&, std::vector<Value>&)>;

absl::Status VisitCells(std::string_view wire, v1::AttributeColumn& rest, CellVisitor visit,
                        bool* has_list_text, TextsBuilder* texts) {
  v1::AttributeValue numbers;
  std::vector<Value> strings;
  bool could_be_list = false;  // the last string
  const auto read_string = [&](std::string_view text) {
    could_be_list = CouldBeList(text);
    strings.push_back(StringValue(text));
    if (texts != nullptr) texts->Add(strings.back(), text);
    return ValidUtf8(text) == text ? absl::OkStatus() : Malformed();
  };
  const auto read_cell = [&](std::string_view cell) {
    strings.clear();
    RETURN_IF_ERROR(Split(cell, v1::AttributeValue::kStringsFieldNumber, read_string, numbers));
    if (has_list_text != nullptr) *has_list_text |= strings.size() == 1 && could_be_list && !numbers.list();
    return visit(numbers, strings);
  };
  return Split(wire, v1::AttributeColumn::kValuesFieldNumber, read_cell, rest);
}

absl::StatusOr<pb::Attribute> TypeOf(std::string_view wire, bool& fixed, bool& has_list_text) {
  v1::AttributeColumn column;
  pb::Attribute attribute;
  bool has_strings = false;
  bool has_ints = false;
  bool has_floats = false;
  RETURN_IF_ERROR(VisitCells(
      wire, column,
      [&](const v1::AttributeValue& numbers, std::vector<Value>& strings) {
        fixed |= numbers.fixed_type() && strings.empty();
        has_strings |= !strings.empty();
        has_ints |= !numbers.ints().empty();
        has_floats |= !numbers.floats().empty();
        if (strings.size() + numbers.ints_size() + numbers.floats_size() > 1) attribute.set_list(true);
        return absl::OkStatus();
      },
      &has_list_text, nullptr));
  if (has_strings && (has_ints || has_floats)) {
    return absl::InvalidArgumentError(
        absl::StrFormat("the attribute \"%s\" has both strings and numbers", column.name()));
  }
  attribute.set_name(column.name());
  attribute.set_type(has_strings  ? pb::Attribute::STRING
                     : has_floats ? pb::Attribute::FLOAT
                                  : pb::Attribute::INT64);
  return attribute;
}

absl::StatusOr<Column> ValuesOf(std::string_view wire, const pb::Attribute& attribute, TextsBuilder& texts) {
  v1::AttributeColumn unused;
  ColumnBuilder column;
  RETURN_IF_ERROR(VisitCells(
      wire, unused,
      [&](const v1::AttributeValue& numbers, std::vector<Value>& values) {
        for (const int64_t number : numbers.ints()) {
          const std::optional<Value> value = Converted(number, pb::Attribute::INT64, attribute.type());
          if (!value || (numbers.fixed_type() && attribute.type() != pb::Attribute::INT64)) {
            return absl::InvalidArgumentError(absl::StrFormat(
                "the attribute \"%s\" has floats, and an integer that no float holds", attribute.name()));
          }
          values.push_back(*value);
        }
        for (const double number : numbers.floats()) {
          if (!std::isnan(number)) values.push_back(FloatValue(number));
        }
        column.Add(values);
        return absl::OkStatus();
      },
      nullptr, &texts));
  return std::move(column).Build();
}

}  // namespace

absl::StatusOr<GivenColumns> ParseWithColumns(std::string_view wire, int field,
                                              google::protobuf::MessageLite& rest) {
  GivenColumns columns;
  Attributes& given = columns.attributes;
  TextsBuilder texts;
  const auto read_column = [&](std::string_view column) -> absl::Status {
    bool fixed = false;
    bool has_list_text = false;
    ASSIGN_OR_RETURN(const pb::Attribute attribute, TypeOf(column, fixed, has_list_text));
    if (has_list_text) *columns.with_list_texts.Add() = attribute;
    if (fixed) *columns.fixed.Add() = attribute;
    *given.schema.Add() = attribute;
    RETURN_IF_ERROR(CheckSchema(given.schema));
    ASSIGN_OR_RETURN(given.columns.emplace_back(), ValuesOf(column, attribute, texts));
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(Split(wire, field, read_column, rest));
  given.texts = texts.Build();
  return columns;
}

}  // namespace genpin
