#include "commands/input/declared_types.h"

#include <algorithm>
#include <vector>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "base/shell.h"
#include "base/status.h"
#include "base/text.h"
#include "commands/input/text_file.h"
#include "search/filter/declaration.h"
#include "search/filter/spelling.h"

namespace genpin {

absl::StatusOr<Schema> ReadDeclarations(std::span<const std::string> arguments) {
  std::vector<std::string> declarations;
  for (const std::string& argument : arguments) {
    std::error_code ignored;
    const bool is_file = !absl::StrContains(argument, '=') || std::filesystem::exists(argument, ignored);
    const absl::StatusOr<std::string> text = is_file ? ReadText(argument) : argument;
    RETURN_IF_ERROR(Annotate(text.status(), "--schema takes NAME=TYPE,... or a file of such lines"));
    for (const std::string_view one : absl::StrSplit(*text, is_file ? '\n' : ',', absl::SkipWhitespace()))
      declarations.emplace_back(absl::StripAsciiWhitespace(one));
  }
  absl::StatusOr<Schema> schema = ParseDeclarations(declarations);
  RETURN_IF_ERROR(Annotate(schema.status(), "--schema"));
  return schema;
}

absl::StatusOr<Schema> WithDeclared(const Schema& known, const Schema& declared) {
  Schema all = known;
  for (const pb::Attribute& given : declared) {
    const pb::Attribute* const own = KnownAttribute(known, given.name());
    if (own == nullptr) {
      *all.Add() = given;
      continue;
    }
    if (own->type() != given.type() || own->list() != given.list()) {
      return absl::InvalidArgumentError(
          absl::StrFormat("--schema has %s, but the cluster has %s; another type needs another name",
                          DeclarationOf(given), DeclarationOf(*own)));
    }
    pb::Attribute& merged = *std::ranges::find(all, own->name(), &pb::Attribute::name);
    merged.set_time(given.time());
    merged.set_text(given.text() || own->text());
  }
  return all;
}

std::string FlagToDeclare(const Schema& attributes) {
  const auto append = [](std::string* out, const pb::Attribute& one) { *out += DeclarationOf(one); };
  return absl::StrCat("--schema ", ShellWord(absl::StrJoin(attributes, ",", append)));
}

std::string FlagToDeclare(const pb::Attribute& attribute) {
  return absl::StrCat("--schema ", ShellWord(DeclarationOf(attribute)));
}

std::string FlagToTakeAsText(pb::Attribute attribute) {
  attribute.set_text(true);
  return FlagToDeclare(attribute);
}

std::string QuotedCell(std::string_view cell) {
  constexpr size_t kMostQuoted = 60;
  return absl::StrCat("\"", ValidUtf8(cell.substr(0, kMostQuoted)), "\"");
}

}  // namespace genpin
