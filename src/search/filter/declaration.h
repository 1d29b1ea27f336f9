// An attribute's name and type, as users write them: NAME=TYPE, where TYPE is string, text, int64, float,
// time, strings, texts or int64s. The last three are lists.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "search/filter/attributes.h"

namespace genpin {

inline Schema SchemaOfOne(const pb::Attribute& attribute) {
  Schema schema;
  *schema.Add() = attribute;
  return schema;
}

// Such as "premiere=time".
std::string DeclarationOf(const pb::Attribute& attribute);
// INVALID_ARGUMENT shows the form. It is also what CheckDeclarable says.
absl::StatusOr<Schema> ParseDeclarations(std::span<const std::string> texts);

// INVALID_ARGUMENT if two names differ only in case or separators, or as CheckSchema says of any one.
absl::Status CheckDeclarable(const Schema& schema);

}  // namespace genpin
