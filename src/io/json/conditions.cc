#include "io/json/conditions.h"

#include <re2/re2.h>

#include <boost/json/parse.hpp>

#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "base/status.h"
#include "genpin/v1/candidates.pb.h"

namespace genpin {
namespace {

using google::protobuf::Descriptor;
using Field = google::protobuf::FieldDescriptor;

const Field* FieldNamed(const Descriptor& type, std::string_view key) {
  const Field* field = type.FindFieldByName(key);
  return field != nullptr ? field : type.FindFieldByCamelcaseName(key);
}

absl::Status CheckCondition(const boost::json::object& condition) {
  constexpr int kAllLists = 4;
  int lists = 0;
  int tests = 0;
  bool has_empty = false;
  bool has_null_bound = false;
  std::optional<size_t> wanted;
  for (const auto& [key, value] : condition) {
    const Field* field = FieldNamed(*v1::Condition::descriptor(), key);
    if (field == nullptr) continue;
    if (value.is_array()) ++lists;
    if (field->is_repeated() || IsBound(*field)) ++tests;
    if (IsBound(*field) && value.is_null()) has_null_bound = true;
    if (IsAnyOf(*field)) {
      wanted = wanted.value_or(0) + (value.is_array() ? value.get_array().size() : 0);
      has_empty |= value.is_array() && value.get_array().empty();
    }
    int64_t number = value.is_int64() ? value.get_int64() : 0;
    if (value.is_string() && !absl::SimpleAtoi(std::string_view(value.get_string()), &number)) continue;
    if (RoundsBound(*field, number)) {
      return absl::InvalidArgumentError(
          absl::StrCat("a condition's ", field->name(),
                       " is a double, which cannot hold this whole number; give one that it can"));
    }
  }
  // A printer that writes every field of a message writes all the lists, and means nothing by an empty one.
  if (wanted != 0 || lists == kAllLists) return absl::OkStatus();
  // Null is Go's empty list. Others write it for each test that they do not use.
  if (!has_empty && (has_null_bound || tests >= kAllLists)) return absl::OkStatus();
  return absl::InvalidArgumentError(
      "a condition has an empty list, so its any_of tests nothing; send no request, or leave it out");
}

absl::Status Check(const boost::json::value& json, const Descriptor& type) {
  if (json.is_array()) {
    for (const boost::json::value& member : json.get_array()) RETURN_IF_ERROR(Check(member, type));
  }
  if (!json.is_object()) return absl::OkStatus();
  if (&type == v1::Condition::descriptor()) return CheckCondition(json.get_object());
  for (const auto& [key, value] : json.get_object()) {
    const Field* field = FieldNamed(type, key);
    if (field != nullptr && field->message_type() != nullptr)
      RETURN_IF_ERROR(Check(value, *field->message_type()));
  }
  return absl::OkStatus();
}

}  // namespace

bool IsAnyOf(const Field& field) {
  return field.containing_type() == v1::Condition::descriptor() && field.name().starts_with("any_of");
}

bool IsBound(const Field& field) {
  return field.type() == Field::TYPE_DOUBLE && field.containing_type() == v1::Condition::descriptor();
}

bool RoundsBound(const Field& field, int64_t number) {
  // Callers write the largest for no bound.
  const bool exact = static_cast<long double>(number) == static_cast<double>(number) || number == INT64_MAX;
  return !exact && IsBound(field);
}

absl::Status CheckConditions(std::string_view json, const Descriptor& type) {
  boost::json::parse_options options;
  options.max_depth = 128;  // over protobuf's
  options.allow_trailing_commas = options.allow_invalid_utf8 = true;
  // A decimal type writes a whole number with a point. A double that large is written with an exponent.
  static const LazyRE2 kLongDecimal = {R"((\d{16})\.0+\b)", RE2::Latin1};
  std::string text(json);
  RE2::GlobalReplace(&text, *kLongDecimal, R"(\1)");
  boost::system::error_code error;
  const boost::json::value parsed = boost::json::parse(text, error, {}, options);
  return error ? absl::InvalidArgumentError("invalid JSON: " + error.message()) : Check(parsed, type);
}

}  // namespace genpin
