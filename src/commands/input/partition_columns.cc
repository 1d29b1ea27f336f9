#include "commands/input/partition_columns.h"

#include <arrow/array/builder_binary.h>
#include <arrow/array/builder_primitive.h>
#include <arrow/record_batch.h>
#include <arrow/type.h>
#include <arrow/util/uri.h>

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>

#include "absl/log/check.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"

namespace genpin {
namespace {

constexpr std::string_view kNull = "__HIVE_DEFAULT_PARTITION__";

std::map<std::string, std::string> KeysOf(const Path& table, const Path& part) {
  std::map<std::string, std::string> keys;
  for (const Path& folder : part.lexically_relative(table).parent_path()) {
    const std::string_view name = folder.native();
    if (const size_t sign = name.find('='); sign != std::string_view::npos)
      keys[arrow::util::UriUnescape(name.substr(0, sign))] = arrow::util::UriUnescape(name.substr(sign + 1));
  }
  return keys;
}

std::shared_ptr<arrow::Array> ArrayOf(std::span<const std::string> texts) {
  arrow::StringBuilder strings;
  arrow::Int64Builder integers;
  for (const std::string& text : texts) {
    CHECK((text == kNull ? strings.AppendNull() : strings.Append(text)).ok());
    int64_t number = 0;
    const bool whole = absl::SimpleAtoi(text, &number) && absl::StrCat(number) == text;
    CHECK((whole ? integers.Append(number) : integers.AppendNull()).ok());
  }
  return (integers.null_count() == strings.null_count() ? static_cast<arrow::ArrayBuilder&>(integers)
                                                        : strings)
      .Finish()
      .ValueOrDie();
}

}  // namespace

absl::StatusOr<std::shared_ptr<arrow::RecordBatch>> PartitionColumns(const Path& table,
                                                                     std::span<const Path> parts) {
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
    arrays.push_back(ArrayOf(texts));
    fields.push_back(arrow::field(name, arrays.back()->type()));
  }
  return arrow::RecordBatch::Make(arrow::schema(fields), std::ssize(parts), arrays);
}

}  // namespace genpin
