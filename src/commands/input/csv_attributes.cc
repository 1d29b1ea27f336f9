#include "commands/input/csv_attributes.h"

#include <arrow/array.h>
#include <arrow/array/builder_binary.h>
#include <arrow/record_batch.h>

#include <algorithm>
#include <ranges>

#include "absl/log/check.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "absl/strings/strip.h"
#include "base/status.h"
#include "base/text.h"
#include "commands/input/csv_column.h"
#include "commands/input/csv_rows.h"
#include "commands/input/declared_types.h"
#include "commands/input/ids.h"
#include "search/filter/spelling.h"

namespace genpin {
namespace {

using ArrayPtr = std::shared_ptr<arrow::Array>;

bool IsBlank(const CsvRow& row) { return std::ranges::all_of(row.cells, &std::string::empty); }

absl::Status CheckQuotes(const CsvRow& row) {
  if (!row.has_late_quote) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "line %d: a quote follows a space, so it could be part of the value; delete the space", row.line));
}

absl::Status CheckShape(const CsvRow& row, const CsvRow& header) {
  RETURN_IF_ERROR(CheckQuotes(row));
  if (row.cells.size() != header.cells.size()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("line %d has %d cells, but the header has %d; quote a cell that holds the separator",
                        row.line, row.cells.size(), header.cells.size()));
  }
  if (row.cells_of_several_lines.empty()) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat(
      "line %d: a quoted cell runs over several lines, so it could hide a row; close the quote", row.line));
}

// Many programs end no last line. But a last cell that is only the start of the others' values looks cut.
absl::Status CheckNotCut(const CsvColumn& last) {
  const auto& cells = static_cast<const arrow::LargeStringArray&>(*last.cells);
  const std::string_view end = cells.Value(cells.length() - 1);
  bool starts_another = false;
  for (int64_t row = 0; row + 1 < cells.length(); ++row) {
    if (cells.Value(row) == end) return absl::OkStatus();
    starts_another |= cells.Value(row).starts_with(end);
  }
  if (!starts_another) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("line %d has no line end, and its last cell may be cut short; copy the file again, or "
                      "if it is whole, end the line",
                      last.lines.back()));
}

// The columns whose types are in doubt.
class Undeclared {
 public:
  void Add(const CsvColumn& column, const pb::Attribute& fitting) {
    *fitting_.Add() = fitting;
    if (fitting.type() != pb::Attribute::STRING) return;
    // As a string, a column of dates or numbers in another form could never be bounded.
    const auto rows = std::views::iota(int64_t{0}, column.cells->length() - 1);
    const int64_t row =
        std::ranges::partition_point(rows,
                                     [&](int64_t last) {
                                       const ArrayPtr head = column.cells->Slice(0, last + 1);
                                       return TypeThatFits({column.name, head}).attribute.type() !=
                                              pb::Attribute::STRING;
                                     }) -
        rows.begin();
    absl::StrAppendFormat(
        &hints_,
        " In line %d, %s makes column %s a string: if it holds numbers or dates, write them as "
        "1234.5 or 2027-01-31 12:00:00, and nothing for no value.",
        column.lines[row], QuotedCell(static_cast<const arrow::LargeStringArray&>(*column.cells).Value(row)),
        column.name);
  }

  absl::Status Check(const Schema& known) const {
    if (fitting_.empty()) return absl::OkStatus();
    const auto names = [](const Schema& schema) {
      return absl::StrJoin(schema, ", ", [](std::string* out, const auto& one) { *out += one.name(); });
    };
    const std::string unknown =
        known.empty()
            ? ""
            : absl::StrFormat("there is no attribute %s, but only %s; mend a name that is misspelt. ",
                              names(fitting_), names(known));
    return absl::InvalidArgumentError(absl::StrCat(
        unknown,
        "CSV has no types, and digits could be a count, a fraction, a code or a date. Dates must be ISO.",
        hints_, known.empty() ? " If" : " Only if they are new attributes, and",
        " the types that follow are right, add ", FlagToDeclare(fitting_)));
  }

 private:
  Schema fitting_;
  std::string hints_;
};

// A column whose type is in doubt stays text.
absl::StatusOr<ArrayPtr> TypedCells(const CsvColumn& column, const Schema& known, Undeclared& undeclared) {
  const int64_t rows = column.cells->length();
  if (column.cells->null_count() == rows) return std::make_shared<arrow::NullArray>(rows);
  if (const pb::Attribute* declared = KnownAttribute(known, column.name))
    return ConvertCells(column, *declared);
  const FittingType fitting = TypeThatFits(column);
  if (fitting.is_sure) return ConvertCells(column, fitting.attribute);
  undeclared.Add(column, fitting.attribute);
  return column.cells;
}

}  // namespace

absl::StatusOr<std::shared_ptr<arrow::RecordBatch>> ParseCsvAttributes(std::string text,
                                                                       std::string_view id_column,
                                                                       const Schema& known) {
  if (text.starts_with('{') || text.starts_with('['))
    return absl::InvalidArgumentError("it is JSON; save the attributes as Parquet, Feather or CSV");
  const bool ended = text.ends_with('\n') || text.ends_with('"');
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
  RETURN_IF_ERROR(CheckQuotes(header));
  std::vector<arrow::LargeStringBuilder> builders(header.cells.size());
  std::vector<size_t> lines;
  while (!rows.done()) {
    ASSIGN_OR_RETURN(CsvRow row, rows.Next(delimiter));
    // Files that were joined repeat their header.
    if (IsBlank(row) || row.cells == header.cells) continue;
    RETURN_IF_ERROR(CheckShape(row, header));
    lines.push_back(row.line);
    for (const auto& [place, whole] : row.padded) row.cells[place] = whole;
    for (size_t i = 0; i < builders.size(); ++i)
      CHECK((row.cells[i].empty() ? builders[i].AppendNull() : builders[i].Append(row.cells[i])).ok());
  }
  arrow::FieldVector fields;
  arrow::ArrayVector columns;
  Undeclared undeclared;
  for (size_t i = 0; i < builders.size(); ++i) {
    const std::string& name = header.cells[i];
    // The first may be the row numbers of pandas.
    if (name.empty() && (fields.empty() || builders[i].null_count() == builders[i].length())) continue;
    if (name.empty())
      return absl::InvalidArgumentError(
          absl::StrFormat("column %d has values, but no name; name or drop it", i + 1));
    if (name != ValidUtf8(name))
      return absl::InvalidArgumentError("its header is not UTF-8; save it as that");
    ArrayPtr cells = builders[i].Finish().ValueOrDie();
    const CsvColumn column{name, cells, lines, delimiter};
    if (!ended && !lines.empty() && i + 1 == builders.size()) RETURN_IF_ERROR(CheckNotCut(column));
    if (!holds_ids(name)) {
      ASSIGN_OR_RETURN(cells, TypedCells(column, known, undeclared));
    }
    fields.push_back(arrow::field(name, cells->type()));
    columns.push_back(std::move(cells));
  }
  RETURN_IF_ERROR(undeclared.Check(known));
  return arrow::RecordBatch::Make(arrow::schema(fields), std::ssize(lines), columns);
}

}  // namespace genpin
