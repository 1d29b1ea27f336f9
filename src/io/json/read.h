// Reads the API's messages from proto3 JSON.
#pragma once

#include <cstdint>
#include <string_view>

#include "absl/status/status.h"
#include "google/protobuf/message.h"

namespace genpin {

enum class UnknownFields : uint8_t { kRefuse, kIgnore };

// As protobuf's parser does, but a null in a list is an error, and plain input is read much faster.
absl::Status ReadJson(std::string_view json, UnknownFields unknown, google::protobuf::Message& message);

// The fast part of ReadJson. It takes known fields, each once and in its usual spelling, without nulls or
// escapes. For all else, valid or not, it returns false with part of `message` set.
bool ReadPlainJson(std::string_view json, google::protobuf::Message& message);

}  // namespace genpin
