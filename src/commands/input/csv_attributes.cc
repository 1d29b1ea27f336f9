#include "commands/input/csv_attributes.h"

#include <arrow/array.h>
#include <arrow/array/builder_binary.h>
#include <arrow/compute/cast.h>
#include <arrow/record_batch.h>
#include <re2/re2.h>

#include <algorithm>
#include <ranges>

#include "absl/log/check.h"
#include "absl/strings/str_format.h"
#include "absl/strings/strip.h"
#include "base/status.h"
#include "base/text.h"
#include "commands/input/attribute_cells.h"
#include "commands/input/csv_rows.h"
#include "commands/input/ids.h"

namespace genpin {
namespace {

using ArrayPtr = std::shared_ptr<arrow::Array>;

ArrayPtr AsNumbers(const ArrayPtr& cells) {
  using arrow::TimeUnit;
  for (const auto& type : {arrow::int64(), arrow::uint64(), arrow::boolean(), arrow::float64(),
                           arrow::timestamp(TimeUnit::MICRO), arrow::timestamp(TimeUnit::MICRO, "UTC"),
                           arrow::timestamp(TimeUnit::NANO), arrow::timestamp(TimeUnit::NANO, "UTC")}) {
    if (const auto cast = arrow::compute::Cast(*cells, type); cast.ok()) return *cast;
  }
  return nullptr;
}

ArrayPtr AsText(const ArrayPtr& cells) { return cells->ValidateFull().ok() ? cells : nullptr; }

class TextColumn {
 public:
  TextColumn(std::string_view name, ArrayPtr cells, std::span<const size_t> lines)
      : name_(name), cells_(std::move(cells)), lines_(lines) {}

  absl::StatusOr<ArrayPtr> Typed(const pb::Attribute* known) const {
    static const LazyRE2 kList = {R"(\[.*\]|\{.*\}|\('.*\))"};
    static const LazyRE2 kNumber = {
        R"([-+(\x{2212}\p{Sc}\p{Zs}.']*\d[-+\d.,:/'%)\p{Sc}\p{Zs}]*([eET][-+]?\d[-+\d:.Z]*)?)"};
    static const LazyRE2 kCode = {R"(0[\dx]\w*)"};
    static const LazyRE2 kLong = {R"([-+]?\d{16,}(\.0*)?)"};
    if (cells_->null_count() == cells_->length()) return std::make_shared<arrow::NullArray>(cells_->length());
    if (known != nullptr) {
      if (known->list()) return Lists();
      return known->type() == pb::Attribute::STRING ? Text() : Numbers();
    }
    const ArrayPtr numbers = AsNumbers(cells_);
    if (numbers == nullptr) {
      if (Find(*kList)) return Lists();
      return Find(*kNumber) ? Numbers() : Text();
    }
    std::optional<int64_t> code = Find(*kCode);
    if (!code && numbers->type_id() == arrow::Type::DOUBLE) code = Find(*kLong);
    if (code) return Bad(*code, "would lose digits as a number; write it plainly");
    return numbers;
  }

 private:
  absl::StatusOr<ArrayPtr> Lists() const {
    return Convert(ParseJsonLists, R"(is no list like the others in JSON; write such as ["DE", "FR"])");
  }

  absl::StatusOr<ArrayPtr> Numbers() const {
    return Convert(AsNumbers,
                   "should be a number or a time, all in one form; write such as 1234.5 or 2027-01-31 "
                   "12:00:00, and nothing for no value");
  }

  absl::StatusOr<ArrayPtr> Text() const {
    // NA is Namibia.
    static const LazyRE2 kNull = {R"(NULL|null|\\N|nan|NaN|<NA>|#N/A)"};
    if (const auto row = Find(*kNull)) return Bad(*row, "could be text or no value; leave the cell empty");
    return Convert(AsText, "is not UTF-8; save the file as that");
  }

  // `as` gives null unless it can convert all the cells.
  absl::StatusOr<ArrayPtr> Convert(ArrayPtr (*as)(const ArrayPtr&), std::string_view problem) const {
    if (ArrayPtr converted = as(cells_)) return converted;
    const auto rows = std::views::iota(int64_t{0}, cells_->length());
    const auto converts_up_to = [&](int64_t row) { return as(cells_->Slice(0, row + 1)) != nullptr; };
    return Bad(*std::ranges::partition_point(rows, converts_up_to), problem);
  }

  std::optional<int64_t> Find(const RE2& pattern) const {
    for (int64_t row = 0; row < cells_->length(); ++row) {
      if (RE2::FullMatch(At(row), pattern)) return row;
    }
    return std::nullopt;
  }

  absl::Status Bad(int64_t row, std::string_view problem) const {
    constexpr size_t kMostQuoted = 60;
    return absl::InvalidArgumentError(
        absl::StrFormat("line %d: \"%s\" in column %s %s, or use Parquet, whose columns have types",
                        lines_[row], ValidUtf8(At(row).substr(0, kMostQuoted)), name_, problem));
  }

  std::string_view At(int64_t row) const {
    return static_cast<const arrow::LargeStringArray&>(*cells_).Value(row);
  }

  const std::string_view name_;
  const ArrayPtr cells_;
  const std::span<const size_t> lines_;
};

bool IsBlank(const CsvRow& row) { return std::ranges::all_of(row.cells, &std::string::empty); }

absl::Status CheckShape(const CsvRow& row, const CsvRow& header) {
  if (row.cells.size() != header.cells.size()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("line %d has %d cells, but the header has %d; quote a cell that holds the separator",
                        row.line, row.cells.size(), header.cells.size()));
  }
  if (row.cells_of_several_lines.empty()) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "line %d: a quoted cell runs over several lines, so it could hide a row; close the quote", row.line));
}

}  // namespace

absl::StatusOr<std::shared_ptr<arrow::RecordBatch>> ParseCsvAttributes(std::string text,
                                                                       std::string_view id_column,
                                                                       const Schema& known) {
  if (text.starts_with('{') || text.starts_with('['))
    return absl::InvalidArgumentError("it is JSON; save the attributes as Parquet, Feather or CSV");
  text += '\n';
  CsvRows rows(absl::StripPrefix(text, "# "));  // numpy.savetxt marks its header so
  CsvRow header;
  char delimiter = ',';
  while (IsBlank(header) && !rows.done()) {
    delimiter = rows.CommonestDelimiter();
    ASSIGN_OR_RETURN(header, rows.Next(delimiter));
  }
  const auto holds_ids = [&](const std::string& name) {
    return !name.empty() && (name == id_column || NamesItems(name));
  };
  if (std::ranges::none_of(header.cells, holds_ids)) {
    return absl::InvalidArgumentError(
        absl::StrFormat("line %d has no cell item_id; begin with the columns' names, between commas, or name "
                        "the ids' column with --id-column",
                        header.line));
  }
  std::vector<arrow::LargeStringBuilder> builders(header.cells.size());
  std::vector<size_t> lines;
  while (!rows.done()) {
    ASSIGN_OR_RETURN(const CsvRow row, rows.Next(delimiter));
    // Files that were joined repeat their header.
    if (IsBlank(row) || row.cells == header.cells) continue;
    RETURN_IF_ERROR(CheckShape(row, header));
    lines.push_back(row.line);
    for (size_t i = 0; i < builders.size(); ++i)
      CHECK((row.cells[i].empty() ? builders[i].AppendNull() : builders[i].Append(row.cells[i])).ok());
  }
  arrow::FieldVector fields;
  arrow::ArrayVector columns;
  for (size_t i = 0; i < builders.size(); ++i) {
    const std::string& name = header.cells[i];
    if (name.empty()) continue;  // the row numbers of pandas
    if (name != ValidUtf8(name))
      return absl::InvalidArgumentError("its header is not UTF-8; save it as that");
    ArrayPtr cells = builders[i].Finish().ValueOrDie();
    if (!holds_ids(name)) {
      ASSIGN_OR_RETURN(cells, TextColumn(name, cells, lines).Typed(KnownAttribute(known, name)));
    }
    fields.push_back(arrow::field(name, cells->type()));
    columns.push_back(std::move(cells));
  }
  return arrow::RecordBatch::Make(arrow::schema(fields), std::ssize(lines), columns);
}

}  // namespace genpin
