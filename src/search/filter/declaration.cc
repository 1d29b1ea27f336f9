#include "search/filter/declaration.h"

#include <algorithm>
#include <array>
#include <map>

#include "absl/strings/str_format.h"
#include "base/status.h"
#include "search/filter/spelling.h"

namespace genpin {
namespace {

struct TypeWord {
  std::string_view word;
  pb::Attribute::Type type = pb::Attribute::STRING;
  bool list = false;
  bool time = false;
  bool text = false;
};

constexpr std::array<TypeWord, 8> kTypeWords = {{
    {.word = "string"},
    {.word = "text", .text = true},
    {.word = "int64", .type = pb::Attribute::INT64},
    {.word = "float", .type = pb::Attribute::FLOAT},
    {.word = "time", .type = pb::Attribute::FLOAT, .time = true},
    {.word = "strings", .list = true},
    {.word = "texts", .list = true, .text = true},
    {.word = "int64s", .type = pb::Attribute::INT64, .list = true},
}};

}  // namespace

std::string DeclarationOf(const pb::Attribute& attribute) {
  const auto* const found = std::ranges::find_if(kTypeWords, [&](const TypeWord& one) {
    return one.type == attribute.type() && one.list == attribute.list() && one.time == attribute.time() &&
           one.text == attribute.text();
  });
  return absl::StrCat(attribute.name(), "=", found == kTypeWords.end() ? "?" : found->word);
}

absl::StatusOr<Schema> ParseDeclarations(std::span<const std::string> texts) {
  Schema schema;
  for (const std::string_view text : texts) {
    const size_t sign = text.rfind('=');
    const auto* const found = sign == std::string_view::npos
                                  ? kTypeWords.end()
                                  : std::ranges::find(kTypeWords, text.substr(sign + 1), &TypeWord::word);
    if (found == kTypeWords.end()) {
      return absl::InvalidArgumentError(
          absl::StrFormat("\"%s\" is not NAME=TYPE, where TYPE is string, text, int64, float or time, or "
                          "strings, texts or int64s for a list",
                          text));
    }
    pb::Attribute& attribute = *schema.Add();
    attribute.set_name(text.substr(0, sign));
    attribute.set_type(found->type);
    attribute.set_list(found->list);
    attribute.set_time(found->time);
    attribute.set_text(found->text);
  }
  RETURN_IF_ERROR(CheckDeclarable(schema));
  return schema;
}

absl::Status CheckDeclarable(const Schema& schema) {
  std::map<std::string, std::string_view> names;
  for (const pb::Attribute& attribute : schema) {
    RETURN_IF_ERROR(CheckSchema(SchemaOfOne(attribute)));
    const auto [first, is_new] = names.emplace(PlainName(attribute.name()), attribute.name());
    if (is_new) continue;
    return absl::InvalidArgumentError(absl::StrFormat(
        "\"%s\" and \"%s\" name one attribute, since case and separators do not count; rename "
        "or drop one",
        first->second, attribute.name()));
  }
  return absl::OkStatus();
}

}  // namespace genpin
