#include "commands/input/id_list.h"

#include <re2/re2.h>

#include <algorithm>
#include <utility>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "base/status.h"
#include "base/text.h"
#include "commands/input/csv_rows.h"
#include "commands/input/ids.h"

namespace genpin {
namespace {

using Cells = std::vector<std::string>;

constexpr char kItemId[] = "item_id";
constexpr size_t kMostTitleLines = 100;
constexpr size_t kMostQuoted = 200;

struct Header {
  Cells names;  // empty if the list has none
  size_t column = 0;
  char delimiter = ',';
  size_t title_lines = 0;
};

absl::Status BadLine(size_t line, std::string_view problem) {
  return absl::InvalidArgumentError(absl::StrFormat("line %d: %s", line, problem));
}

size_t FilledCells(const Cells& cells) { return cells.size() - std::ranges::count(cells, ""); }

// Only text without either is sure to name no item. All digits are numbers, but for those of a date, a time
// or a word such as Q1 or 2nd.
bool HasNumberOrLink(std::string text) {
  static const LazyRE2 kNumberOrLink = {R"(\p{Nd}|://|www\.|\.[a-z]{2,}/)"};
  static const LazyRE2 kNoNumber = {
      R"(\b(\d{4}[-/.]\d\d?[-/.]\d\d?(T|\b)|\d\d?[-/.](\d\d?|[[:alpha:]]{3})[-/.](19|20)?\d\d\b))"
      R"(|\d\d?:\d\d(:\d\d(\.\d+)?( ?[-+]\d\d:?\d0)?)?|\b([[:alpha:]]+\d\d?|\d\d?[[:alpha:]]+)\b)",
      RE2::Latin1};
  RE2::GlobalReplace(&text, *kNoNumber, " ");
  return RE2::PartialMatch(text, *kNumberOrLink);
}

// A quote that someone opened and did not close ends at the next, and makes one cell of the rows in between.
absl::StatusOr<CsvRow> NextRow(CsvRows& rows, char delimiter, const IdListForm& form) {
  ASSIGN_OR_RETURN(CsvRow row, rows.Next(delimiter));
  if (form.ignore_notes || std::ranges::none_of(row.cells_of_several_lines, HasNumberOrLink)) return row;
  return BadLine(row.line,
                 "a quoted cell runs over several lines and has a number or a link, so it could hide a row; "
                 "close the quote, or keep the cell on one line");
}

bool IsId(const std::string& cell) { return ParseId(cell).ok(); }

bool IsItemId(const std::string& cell) { return absl::EqualsIgnoreCase(cell, kItemId); }

// The places of the cells that come closest to `name`.
std::vector<size_t> PlacesOf(const std::string& name, const Cells& cells) {
  std::vector<size_t> exact;
  std::vector<size_t> alike;
  for (size_t i = 0; i < cells.size(); ++i) {
    if (cells[i] == name) exact.push_back(i);
    if (!cells[i].empty() && PlainName(cells[i]) == PlainName(name)) alike.push_back(i);
  }
  return exact.empty() ? alike : exact;
}

absl::Status CheckTitle(const CsvRow& above, size_t column, const IdListForm& form) {
  // One word in the ids' column is no title, but a row of a list that was joined on: an id, a rounded one or
  // a link.
  const std::string cell = column < above.cells.size() ? above.cells[column] : "";
  const bool is_listed = HasNumberOrLink(cell) && !absl::StrContains(cell, ' ');
  if (!is_listed && (form.ignore_notes || std::ranges::none_of(above.cells, HasNumberOrLink)))
    return absl::OkStatus();
  return BadLine(above.line,
                 "it is above the header, but has a number or a link, so it could name an item; move it "
                 "below, or delete it");
}

// Moves `rows` past the header, and past any title above it.
absl::StatusOr<Header> ReadHeader(CsvRows& rows, const IdListForm& form) {
  const std::string wanted = form.column.empty() ? kItemId : form.column;
  std::vector<CsvRow> title;
  char first_delimiter = ',';
  for (CsvRows ahead = rows; !ahead.done() && title.size() < kMostTitleLines;) {
    const char delimiter = ahead.CommonestDelimiter();
    ASSIGN_OR_RETURN(CsvRow row, NextRow(ahead, delimiter, form));
    const std::vector<size_t> found = PlacesOf(wanted, row.cells);
    if (found.empty()) {
      if (title.empty()) first_delimiter = delimiter;
      if (FilledCells(row.cells) > 0) title.push_back(std::move(row));
      continue;
    }
    if (found.size() > 1)
      return BadLine(row.line, absl::StrCat("several columns are named ", wanted, "; rename all but one"));
    for (const CsvRow& above : title) RETURN_IF_ERROR(CheckTitle(above, found[0], form));
    rows = ahead;
    return Header{std::move(row.cells), found[0], delimiter, title.size()};
  }
  if (title.empty() || (form.column.empty() && std::ranges::any_of(title[0].cells, IsId)))
    return Header{.delimiter = first_delimiter};
  const Cells& first = title[0].cells;
  const std::string cause =
      form.column.empty() && first.size() == 1
          ? std::string(ParseId(first[0]).status().message())
          : absl::StrCat("it has \"", ValidUtf8(absl::StrJoin(first, "\", \"").substr(0, kMostQuoted)), "\"");
  return BadLine(title[0].line, absl::StrFormat("%s, and no header has the column %s; name the ids' column "
                                                "with --id-column",
                                                cause, wanted));
}

// "1,234,567", or an id beside a count, would take down other items.
absl::StatusOr<Id> IdIn(const Cells& cells, const Header& header) {
  if (header.names.empty() && FilledCells(cells) > 1) {
    return absl::InvalidArgumentError(
        "it has several values; write one id on each line, or head the ids' column with item_id");
  }
  if (!header.names.empty() && cells.size() != header.names.size()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("it has %d cells, but the header has %d", cells.size(), header.names.size()));
  }
  return ParseId(cells[header.column]);
}

// A column such as "Item ID" may number the rows or the tickets, with the videos beside it.
absl::Status CheckNoRival(const CsvRow& row, const Header& header) {
  for (size_t i = 0; i < header.names.size(); ++i) {
    if (i == header.column || !HasNumberOrLink(row.cells[i])) continue;
    return BadLine(row.line,
                   absl::StrFormat("column \"%s\" has a number or a link, so the ids could be there "
                                   "or in \"%s\"; name their column with --id-column, or call it %s",
                                   header.names[i], header.names[header.column], kItemId));
  }
  return absl::OkStatus();
}

// `ended` ends with a newline.
absl::StatusOr<IdList> Parse(std::string_view ended, const IdListForm& form) {
  CsvRows rows(ended);
  ASSIGN_OR_RETURN(const Header header, ReadHeader(rows, form));
  IdList list{.column = header.names.empty() ? "" : header.names[header.column],
              .title_lines = header.title_lines};
  const bool is_stated = !form.column.empty() || IsItemId(list.column);
  while (!rows.done()) {
    ASSIGN_OR_RETURN(const CsvRow row, NextRow(rows, header.delimiter, form));
    // Lists that were joined repeat their header.
    if (FilledCells(row.cells) == 0 || row.cells == header.names) continue;
    const absl::StatusOr<Id> id = IdIn(row.cells, header);
    if (!id.ok()) return BadLine(row.line, id.status().message());
    if (!is_stated) RETURN_IF_ERROR(CheckNoRival(row, header));
    list.ids.push_back(id->value);
  }
  return list;
}

// The cells of one line that could name a column. A mistyped id could not, since it would be skipped.
Cells NamesIn(const CsvRow& row) {
  if (row.cells == Cells{"", "0"}) return {"0"};  // as pandas heads a series
  Cells names;
  std::ranges::copy_if(row.cells, std::back_inserter(names),
                       [](const std::string& cell) { return !cell.empty() && !HasNumberOrLink(cell); });
  return names;
}

}  // namespace

absl::StatusOr<IdList> ParseIdList(std::string_view text, const IdListForm& form) {
  return Parse(absl::StrCat(text, "\n"), form);
}

std::vector<IdListForm> FormsThatRead(std::string_view text, const IdListForm& form) {
  const std::string ended = absl::StrCat(text, "\n");
  std::vector<IdListForm> forms;
  const auto try_column = [&](const std::string& column) {
    for (const bool ignore_notes : {form.ignore_notes, true}) {
      if (Parse(ended, {column, ignore_notes}).value_or(IdList()).ids.empty()) continue;
      return forms.push_back({column, ignore_notes});
    }
  };
  try_column(form.column);
  CsvRows rows(ended);
  for (size_t line = 0; forms.empty() && !rows.done() && line < kMostTitleLines; ++line) {
    const absl::StatusOr<CsvRow> row = rows.Next(rows.CommonestDelimiter());
    if (!row.ok()) break;
    // If the column that was meant has a fault, another is no way out.
    const bool is_header = !PlacesOf(form.column.empty() ? kItemId : form.column, row->cells).empty();
    if (is_header && (!form.column.empty() || std::ranges::any_of(row->cells, IsItemId))) break;
    for (const std::string& name : NamesIn(*row)) try_column(name);
  }
  return forms;
}

absl::StatusOr<std::vector<int64_t>> ParseIdArgument(std::string_view text) {
  static const LazyRE2 kGrouped = {R"([-+]?[1-9]\d{0,2}(,\d\d)*(,\d{3})+,?)"};
  if (RE2::FullMatch(absl::StripAsciiWhitespace(text), *kGrouped)) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "\"%s\" could be one id or several; leave the commas out of one, or put spaces between several",
        text));
  }
  std::vector<int64_t> ids;
  for (const std::string_view part : absl::StrSplit(absl::StripSuffix(text, ","), ',')) {
    ASSIGN_OR_RETURN(const Id id, ParseId(part));
    ids.push_back(id.value);
  }
  return ids;
}

}  // namespace genpin
