#include "io/json/read.h"

#include <cmath>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_split.h"
#include "base/status.h"
#include "google/protobuf/json/json.h"
#include "io/json/plain_read.h"

namespace genpin {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

// Protobuf reads a number with a point or an exponent through a double, and refuses one beyond 2^54. From
// 2^53 on, several integers share a double.
void FindRoundable(const Message& message, absl::flat_hash_set<double>& found) {
  const auto note = [&](auto integer) {
    const auto value = static_cast<double>(integer);
    if (std::abs(value) >= 0x1p53 && std::abs(value) <= 0x1p54) found.insert(value);
  };
  const google::protobuf::Reflection& of = *message.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  of.ListFields(message, &fields);
  for (const FieldDescriptor* field : fields) {
    const bool list = field->is_repeated();
    const int size = list ? of.FieldSize(message, field) : 1;
    if (field->cpp_type() == FieldDescriptor::CPPTYPE_INT64) {
      for (int i = 0; i < size; ++i)
        note(list ? of.GetRepeatedInt64(message, field, i) : of.GetInt64(message, field));
    } else if (field->cpp_type() == FieldDescriptor::CPPTYPE_UINT64) {
      for (int i = 0; i < size; ++i)
        note(list ? of.GetRepeatedUInt64(message, field, i) : of.GetUInt64(message, field));
    } else if (field->cpp_type() == FieldDescriptor::CPPTYPE_MESSAGE) {
      for (int i = 0; i < size; ++i)
        FindRoundable(list ? of.GetRepeatedMessage(message, field, i) : of.GetMessage(message, field), found);
    }
  }
}

absl::Status CheckNothingRounded(std::string_view json, const Message& message) {
  absl::flat_hash_set<double> roundable;
  FindRoundable(message, roundable);
  if (roundable.empty()) return absl::OkStatus();
  for (const std::string_view word : absl::StrSplit(json, absl::ByAnyChar("[]{}:,\"'"))) {
    if (double value = 0; word.find_first_of(".eE") != std::string_view::npos &&
                          absl::SimpleAtod(word, &value) && roundable.contains(value)) {
      return absl::InvalidArgumentError(
          absl::StrFormat("invalid JSON (offset %d): an integer was a float and may have lost digits, so "
                          "keep ids as text or integers",
                          word.data() - json.data()));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status ReadJson(std::string_view json, UnknownFields unknown, Message& message, Ambiguities refused) {
  message.Clear();
  if (ReadPlainJson(json, unknown, message)) return absl::OkStatus();
  google::protobuf::json::ParseOptions options;
  options.ignore_unknown_fields = unknown == UnknownFields::kIgnore;
  // Otherwise a null in a list, which is how JavaScript and pandas write NaN, would be read as 0.
  options.allow_legacy_nonconformant_behavior = false;
  message.Clear();
  const absl::Status parsed = google::protobuf::json::JsonStringToMessage(json, &message, options);
  if (absl::StrContains(parsed.message(), "base64") && absl::StrContains(parsed.message(), "routing"))
    return UnencodedKeyError();
  RETURN_IF_ERROR(parsed);
  RETURN_IF_ERROR(SettleAmbiguities(json, refused, message));
  return CheckNothingRounded(json, message);
}

}  // namespace genpin
