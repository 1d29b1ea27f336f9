#include "base/json.h"

#include "absl/log/check.h"
#include "absl/strings/str_format.h"
#include "google/protobuf/json/json.h"

namespace genpin {

std::string ToJson(const google::protobuf::Message& message) {
  google::protobuf::json::PrintOptions options;
  options.preserve_proto_field_names = true;
  std::string json;
  CHECK_OK(google::protobuf::json::MessageToJsonString(message, &json, options));
  return json;
}

absl::Status FromJson(std::string_view json, google::protobuf::Message& message) {
  google::protobuf::json::ParseOptions options;
  options.ignore_unknown_fields = true;
  return google::protobuf::json::JsonStringToMessage(json, &message, options);
}

absl::Status CheckFormat(std::string_view what, uint32_t found, uint32_t supported) {
  if (found == supported) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "%s has format version %d, but this genpin reads version %d; use the release that wrote it", what,
      found, supported));
}

}  // namespace genpin
