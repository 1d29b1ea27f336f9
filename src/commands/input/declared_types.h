// The types that a file's columns are read as, and what to tell a user who has to declare one.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "search/filter/attributes.h"

namespace genpin {

// The values of --schema. Each has NAME=TYPE between commas, or is a file with one on each line.
absl::StatusOr<Schema> ReadDeclarations(std::span<const std::string> arguments);

// The cluster's attributes, and then the others that are `declared`. Refuses a declaration of another type
// than the cluster's. One that says float for a time lets CSV give it in seconds.
absl::StatusOr<Schema> WithDeclared(const Schema& known, const Schema& declared);

// Such as "--schema a=int64,b=time", as a shell takes it.
std::string FlagToDeclare(const Schema& attributes);
std::string FlagToDeclare(const pb::Attribute& attribute);
std::string FlagToTakeAsText(pb::Attribute attribute);

// For a message.
std::string QuotedCell(std::string_view cell);

}  // namespace genpin
