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

bool IsNotFor(const pb::Attribute& one, const pb::Attribute& other) {
  return std::ranges::count(one.not_for(), other.name()) > 0;
}

std::optional<uint32_t> FindColumn(const Schema& columns, const Schema& schema, size_t attribute) {
  const pb::Attribute& own = schema[static_cast<int>(attribute)];
  const std::optional<uint32_t> exact = FindAttribute(columns, own.name());
  if (exact && !IsNotFor(columns[static_cast<int>(*exact)], own)) return exact;
  const std::string plain = PlainName(own.name());
  for (uint32_t number = 0; const pb::Attribute& column : columns) {
    if (PlainName(column.name()) == plain && KnownAttribute(schema, column.name()) == &own &&
        !IsNotFor(column, own) && !IsNotFor(own, column) && !IsNotFor(column, column))
      return number;
    ++number;
  }
  return std::nullopt;
}

std::optional<Column> ColumnFor(const Attributes& write, const Schema& schema, size_t attribute) {
  const std::optional<uint32_t> number = FindColumn(write.schema, schema, attribute);
  if (!number) return std::nullopt;
  return ConvertedColumn(write.columns[*number], write.schema[static_cast<int>(*number)],
                         schema[static_cast<int>(attribute)]);
}

}  // namespace genpin
