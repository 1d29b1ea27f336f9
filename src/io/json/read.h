// Reads the API's messages from proto3 JSON.
#pragma once

#include <cstdint>
#include <string_view>

#include "absl/status/status.h"
#include "google/protobuf/message.h"
#include "io/json/ambiguities.h"

namespace genpin {

enum class UnknownFields : uint8_t { kRefuse, kIgnore };

// Protobuf's parser, set so that a null in a list is an error. So is an integer that is written as a float,
// and is so large that it may have been rounded.
absl::Status ReadJson(std::string_view json, UnknownFields unknown, google::protobuf::Message& message,
                      Ambiguities refused = {});

}  // namespace genpin
