// Reads the attributes in a request of the service Items.
#pragma once

#include <string_view>

#include "absl/status/statusor.h"
#include "google/protobuf/message_lite.h"
#include "search/filter/attributes.h"

namespace genpin {

struct GivenColumns {
  Attributes attributes;
  Schema fixed;            // those with a value whose type is fixed
  Schema with_list_texts;  // and those with a string in brackets that is not said to be in a list
};

// Returns the AttributeColumns in that field of `wire`, each with the type that its values have, and parses
// the other fields into `rest`. It makes no message for each value, which would take 50 times the bytes.
absl::StatusOr<GivenColumns> ParseWithColumns(std::string_view wire, int field,
                                              google::protobuf::MessageLite& rest);

}  // namespace genpin
