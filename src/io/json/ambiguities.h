// What the JSON of a request can say, and protobuf's parser would turn into another request.
#pragma once

#include <cstdint>
#include <string_view>

#include "absl/status/status.h"
#include "google/protobuf/descriptor.h"
#include "google/protobuf/message.h"

namespace genpin {

// An empty one would arrive as no test at all, and pass what it is meant to stop.
bool IsAnyOf(const google::protobuf::FieldDescriptor& field);

// Whether `field` is `min` or `max`, and `number` is so large that its double could stand for another.
bool IsLongBound(const google::protobuf::FieldDescriptor& field, int64_t number);

// Whether `field` is `routing_key`, and `text` is not what proto3 JSON's encoder makes of any bytes. Parsers
// take far more, such as "user-17" and any UUID.
bool IsUnencodedKey(const google::protobuf::FieldDescriptor& field, std::string_view text);
absl::Status UnencodedKeyError();

// Which of them to refuse.
struct Ambiguities {
  bool conditions = true;
  bool routing_keys = true;
};

// `message` was parsed from `json`. Refuses those at any depth, but for a long bound that its double holds
// exactly, which is repeated in `min_int` or `max_int`.
absl::Status SettleAmbiguities(std::string_view json, Ambiguities refused,
                               google::protobuf::Message& message);

}  // namespace genpin
