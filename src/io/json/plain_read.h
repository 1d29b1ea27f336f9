// A reader for the JSON that nearly all clients send, which takes a fraction of the time of protobuf's.
#pragma once

#include <string_view>

#include "google/protobuf/message.h"
#include "io/json/read.h"

namespace genpin {

// Fills `message`, which must be empty, exactly as protobuf's parser would. It goes by the message's
// descriptor, so a new field needs no change here. Returns false, with `message` partly filled, unless the
// JSON is valid and plain: fields given once, integers without a point, bare floats, padded base64, and no
// enums. It refuses nothing by itself, so ReadJson, which is its only caller, then asks protobuf's
// parser.
bool ReadPlainJson(std::string_view json, UnknownFields unknown, google::protobuf::Message& message);

}  // namespace genpin
