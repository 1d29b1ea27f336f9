#include "io/json/ambiguities.h"

#include <boost/json/parse.hpp>

#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "base/status.h"
#include "genpin/v1/candidates.pb.h"

namespace genpin {
namespace {

using google::protobuf::Message;
using Field = google::protobuf::FieldDescriptor;

const Field* FieldNamed(const Message& message, std::string_view key) {
  const Field* field = message.GetDescriptor()->FindFieldByName(key);
  return field != nullptr ? field : message.GetDescriptor()->FindFieldByCamelcaseName(key);
}

absl::Status SettleBound(const Field& field, const boost::json::value& value, Ambiguities refused,
                         v1::Condition& condition) {
  int64_t number = value.is_int64() ? value.get_int64() : 0;
  if (value.is_string() && !absl::SimpleAtoi(std::string_view(value.get_string()), &number)) number = 0;
  if (!IsLongBound(field, number)) return absl::OkStatus();
  const bool is_min = field.number() == v1::Condition::kMinFieldNumber;
  if (static_cast<long double>(number) == static_cast<double>(number)) {
    if (is_min && !condition.has_min_int()) condition.set_min_int(number);
    if (!is_min && !condition.has_max_int()) condition.set_max_int(number);
    return absl::OkStatus();
  }
  if (!refused.conditions) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "a condition's %1$s is a double, which cannot hold this whole number; give it as %1$s_int",
      field.name()));
}

absl::Status SettleCondition(const boost::json::object& json, Ambiguities refused, v1::Condition& condition) {
  for (const auto& [key, value] : json) {
    const Field* field = FieldNamed(condition, key);
    if (field == nullptr) continue;
    RETURN_IF_ERROR(SettleBound(*field, value, refused, condition));
    if (refused.conditions && IsAnyOf(*field) && condition.any_of().empty() &&
        condition.any_of_ints().empty()) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "a condition's %s is null or an empty list, so it tests nothing; if no item may pass, send no "
          "request, and otherwise leave the field out",
          field->name()));
    }
  }
  return absl::OkStatus();
}

absl::Status Settle(const boost::json::value& json, Ambiguities refused, Message& message) {
  if (!json.is_object()) return absl::OkStatus();
  if (auto* condition = google::protobuf::DynamicCastMessage<v1::Condition>(&message))
    RETURN_IF_ERROR(SettleCondition(json.get_object(), refused, *condition));
  const google::protobuf::Reflection& of = *message.GetReflection();
  for (const auto& [key, value] : json.get_object()) {
    const Field* field = FieldNamed(message, key);
    if (field == nullptr || value.is_null()) continue;
    if (refused.routing_keys && value.is_string() && IsUnencodedKey(*field, value.get_string()))
      return UnencodedKeyError();
    if (field->message_type() == nullptr || field->is_map()) continue;
    if (!field->is_repeated()) {
      RETURN_IF_ERROR(Settle(value, refused, *of.MutableMessage(&message, field)));
    } else if (value.is_array()) {
      const boost::json::array& members = value.get_array();
      for (int i = 0; i < std::min(static_cast<int>(members.size()), of.FieldSize(message, field)); ++i)
        RETURN_IF_ERROR(Settle(members[i], refused, *of.MutableRepeatedMessage(&message, field, i)));
    }
  }
  return absl::OkStatus();
}

}  // namespace

bool IsAnyOf(const Field& field) {
  return field.containing_type() == v1::Condition::descriptor() && field.name().starts_with("any_of");
}

bool IsLongBound(const Field& field, int64_t number) {
  constexpr int64_t kExact = int64_t{1} << 53;
  // The doubles nearest to the two ends stand for those.
  return (number >= kExact || number <= -kExact) && number != INT64_MAX && number != INT64_MIN &&
         field.type() == Field::TYPE_DOUBLE && field.containing_type() == v1::Condition::descriptor();
}

bool IsUnencodedKey(const Field& field, std::string_view text) {
  if (field.containing_type() != v1::CandidatesRequest::descriptor() ||
      field.number() != v1::CandidatesRequest::kRoutingKeyFieldNumber)
    return false;
  std::string bytes;
  return !absl::Base64Unescape(text, &bytes) || absl::Base64Escape(bytes) != text;
}

absl::Status UnencodedKeyError() {
  return absl::InvalidArgumentError(
      "routing_key is not standard base64 with padding; give a key that is text, such as a user's id, as "
      "routing_id");
}

absl::Status SettleAmbiguities(std::string_view json, Ambiguities refused, Message& message) {
  boost::json::parse_options options;
  options.max_depth = 128;  // over protobuf's
  options.allow_trailing_commas = options.allow_invalid_utf8 = true;
  boost::system::error_code error;
  const boost::json::value parsed = boost::json::parse(json, error, {}, options);
  return error ? absl::InvalidArgumentError("invalid JSON: " + error.message())
               : Settle(parsed, refused, message);
}

}  // namespace genpin
