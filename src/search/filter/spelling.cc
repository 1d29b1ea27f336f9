#include "search/filter/spelling.h"

#include <algorithm>
#include <vector>

#include "absl/strings/ascii.h"
#include "absl/strings/str_replace.h"

namespace genpin {

std::string PlainName(std::string_view name) {
  return absl::AsciiStrToLower(absl::StrReplaceAll(name, {{"_", ""}, {" ", ""}, {"-", ""}}));
}

const pb::Attribute* KnownAttribute(const Schema& known, std::string_view column) {
  std::vector<const pb::Attribute*> similar;
  for (const pb::Attribute& attribute : known) {
    if (attribute.name() == column) return &attribute;
    if (PlainName(attribute.name()) == PlainName(column)) similar.push_back(&attribute);
  }
  return similar.size() == 1 ? similar[0] : nullptr;
}

std::optional<uint32_t> FindColumn(const Schema& columns, const Schema& schema, size_t attribute) {
  const pb::Attribute& own = schema[static_cast<int>(attribute)];
  const auto is_for_old_readers = [](const pb::Attribute& column) {
    return std::ranges::count(column.not_for(), column.name()) > 0;
  };
  const std::optional<uint32_t> exact = FindAttribute(columns, own.name());
  if (exact && !is_for_old_readers(columns[static_cast<int>(*exact)])) return exact;
  const std::string plain = PlainName(own.name());
  for (uint32_t number = 0; const pb::Attribute& column : columns) {
    if (PlainName(column.name()) == plain && KnownAttribute(schema, column.name()) == &own &&
        std::ranges::count(column.not_for(), own.name()) == 0 && !is_for_old_readers(column))
      return number;
    ++number;
  }
  return std::nullopt;
}

std::optional<Column> ColumnFor(const Attributes& write, const Schema& schema, size_t attribute) {
  const std::optional<uint32_t> number = FindColumn(write.schema, schema, attribute);
  if (!number) return std::nullopt;
  Schema one;
  (*one.Add() = schema[static_cast<int>(attribute)]).set_name(write.schema[static_cast<int>(*number)].name());
  return write.Under(one, write.columns[*number].size()).columns[0];
}

}  // namespace genpin
