#include "io/json/read.h"

#include "google/protobuf/json/json.h"

namespace genpin {

absl::Status ReadJson(std::string_view json, UnknownFields unknown, google::protobuf::Message& message) {
  google::protobuf::json::ParseOptions options;
  options.ignore_unknown_fields = unknown == UnknownFields::kIgnore;
  // Otherwise a null in a list, which is how JavaScript and pandas write NaN, would be read as 0.
  options.allow_legacy_nonconformant_behavior = false;
  message.Clear();
  return google::protobuf::json::JsonStringToMessage(json, &message, options);
}

}  // namespace genpin
