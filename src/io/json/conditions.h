// What the JSON of a filter's condition can say, and its message cannot hold.
#pragma once

#include <cstdint>
#include <string_view>

#include "absl/status/status.h"
#include "google/protobuf/descriptor.h"

namespace genpin {

// An empty one would arrive as no test at all, and pass what it is meant to stop.
bool IsAnyOf(const google::protobuf::FieldDescriptor& field);
bool IsBound(const google::protobuf::FieldDescriptor& field);

// Whether `field` is a bound, and as a double would part the int64s elsewhere than `number` does.
bool RoundsBound(const google::protobuf::FieldDescriptor& field, int64_t number);

// Refuses both, at any depth of a message of `type`.
absl::Status CheckConditions(std::string_view json, const google::protobuf::Descriptor& type);

}  // namespace genpin
