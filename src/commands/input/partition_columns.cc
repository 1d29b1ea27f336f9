#include "commands/input/partition_columns.h"

#include <arrow/array/builder_binary.h>
#include <arrow/compute/cast.h>
#include <arrow/record_batch.h>
#include <arrow/type.h>
#include <arrow/util/uri.h>

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>

#include "absl/log/check.h"
#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "commands/input/attribute_cells.h"

namespace genpin {
namespace {

// DuckDB 1 writes the latter.
bool IsNull(std::string_view text) { return text == "__HIVE_DEFAULT_PARTITION__" || text == "NULL"; }

bool IsInteger(std::string_view text) {
  int64_t number = 0;
  return absl::SimpleAtoi(text, &number) && absl::StrCat(number) == text;
}

bool IsBoolean(std::string_view text) {
  return absl::EqualsIgnoreCase(text, "true") || absl::EqualsIgnoreCase(text, "false");
}

std::map<std::string, std::string> KeysOf(const Path& table, const Path& part) {
  std::map<std::string, std::string> keys;
  for (const Path& folder : part.lexically_relative(table).parent_path()) {
    const std::string_view name = folder.native();
    if (const size_t sign = name.find('='); sign != std::string_view::npos)
      keys[arrow::util::UriUnescape(name.substr(0, sign))] = arrow::util::UriUnescape(name.substr(sign + 1));
  }
  return keys;
}

std::shared_ptr<arrow::Array> ArrayOf(std::span<const std::string> texts, const pb::Attribute* known) {
  arrow::StringBuilder builder;
  for (const std::string& text : texts)
    CHECK((IsNull(text) ? builder.AppendNull() : builder.Append(text)).ok());
  std::shared_ptr<arrow::Array> strings = builder.Finish().ValueOrDie();
  if (known != nullptr && known->type() == pb::Attribute::STRING) return strings;
  if (known != nullptr && known->time()) {
    return arrow::compute::Cast(*strings, arrow::timestamp(arrow::TimeUnit::MICRO)).ValueOr(strings);
  }
  const auto all = [&](bool (*is)(std::string_view)) {
    return std::ranges::all_of(texts, [&](const std::string& text) { return IsNull(text) || is(text); });
  };
  for (const auto& [may_be, type] : {std::pair(all(IsInteger), arrow::int64()),
                                     {all(IsBoolean), arrow::boolean()},
                                     {known != nullptr, arrow::float64()},
                                     {known != nullptr, arrow::timestamp(arrow::TimeUnit::MICRO)}}) {
    if (!may_be) continue;
    if (const auto cast = arrow::compute::Cast(*strings, type); cast.ok()) return *cast;
  }
  return strings;
}

}  // namespace

absl::StatusOr<std::shared_ptr<arrow::RecordBatch>> PartitionColumns(const Path& table,
                                                                     std::span<const Path> parts,
                                                                     const Schema& known) {
  std::map<std::string, std::vector<std::string>> columns;
  for (const Path& part : parts) {
    const std::map<std::string, std::string> keys = KeysOf(table, part);
    if (&part != parts.data() && !std::ranges::equal(keys | std::views::keys, columns | std::views::keys)) {
      return absl::InvalidArgumentError(absl::StrFormat(
          "%s and %s are partitioned by different columns; write the table again into an empty directory",
          parts[0].string(), part.string()));
    }
    for (const auto& [name, text] : keys) columns[name].push_back(text);
  }
  arrow::FieldVector fields;
  arrow::ArrayVector arrays;
  for (const auto& [name, texts] : columns) {
    arrays.push_back(ArrayOf(texts, KnownAttribute(known, name)));
    fields.push_back(arrow::field(name, arrays.back()->type()));
  }
  return arrow::RecordBatch::Make(arrow::schema(fields), std::ssize(parts), arrays);
}

}  // namespace genpin
