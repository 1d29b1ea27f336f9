// Our stored records are protobuf messages, written as proto3 JSON.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "absl/status/status.h"
#include "google/protobuf/message.h"

namespace genpin {

std::string ToJson(const google::protobuf::Message& message);

// Ignores unknown fields, which a later release may add without changing the format's version.
absl::Status FromJson(std::string_view json, google::protobuf::Message& message);

// Refuses a format version other than the one this release reads. `what` names the file or record.
absl::Status CheckFormat(std::string_view what, uint32_t found, uint32_t supported);

}  // namespace genpin
