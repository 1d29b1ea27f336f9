#include "commands/input/id_list.h"

#include <re2/re2.h>

#include <algorithm>
#include <utility>

#include "absl/strings/ascii.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "base/status.h"
#include "commands/input/csv_rows.h"
#include "commands/input/ids.h"

namespace genpin {
namespace {

using Cells = std::vector<std::string>;

constexpr char kItemId[] = "item_id";
constexpr size_t kMostTitleLines = 100;

struct Header {
  Cells names;  // empty if the list has none
  size_t column = 0;
  char delimiter = ',';
  size_t title_lines = 0;
};

absl::Status BadLine(size_t line, std::string_view problem) {
  return absl::InvalidArgumentError(absl::StrFormat("line %d: %s", line, problem));
}

absl::Status CannotTell(const CsvRow& header) {
  return BadLine(header.line,
                 absl::StrCat("cannot tell the ids among the columns \"",
                              absl::StrJoin(header.cells, "\", \""), "\"; name theirs with --id-column"));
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
absl::StatusOr<CsvRow> NextRow(CsvRows& rows, char delimiter) {
  ASSIGN_OR_RETURN(CsvRow row, rows.Next(delimiter));
  if (std::ranges::none_of(row.cells_of_several_lines, HasNumberOrLink)) return row;
  return BadLine(row.line,
                 "a quoted cell runs over several lines and has a number or a link, so it could hide a row; "
                 "close the quote, or keep the cell on one line");
}

// A list of one column may call it anything that cannot be a mistyped or a lost id.
bool IsName(const std::string& cell) {
  static const LazyRE2 kWords = {R"([\pL_ ]*)"};
  static const LazyRE2 kLostNumber = {"(?i)nan?|null|none|inf|infinity"};
  return RE2::FullMatch(cell, *kWords) && !RE2::FullMatch(cell, *kLostNumber);
}

// Their numbers would take down whichever videos happen to have them. Anything can have ids, so those count
// as others' unless they are named as items'.
bool NamesOthers(const std::string& cell) {
  static const LazyRE2 kPurpose = {"(?i)[_ ](to|for)[_ ].*"};
  static const LazyRE2 kCamelCase = {"([a-z])([A-Z])"};
  static const LazyRE2 kWordAfterId = {"ID([A-Z][a-z])"};
  static const LazyRE2 kFate = {"(?i)s[_ ][a-z]+ed$"};  // as in "Creators banned"
  static const std::string kNouns =
      "creator|uploader|author|owner|channel|publisher|artist|user|account|playlist|category|sound|hashtag|"
      "comment|ticket|case|claim|report";
  static const RE2 kAfterIds("(?i)(([_ ]|" + kNouns + ")([gu]?u)?ids?)[_ ].*");
  static const LazyRE2 kItems = {
      "^(v|blocked|removed|deleted)?ids?$|"
      "(item|video|clip|movie|film|episode|reel|content|media|asset|post|pin)s?ids?$|"
      "(item|video|clip|movie|film)s?([gu]?uids?|keys?|numbers?)$"};
  static const RE2 kOthers("(id|key|number|" + kNouns + ")s?(no)?$");
  std::string subject = cell;
  RE2::GlobalReplace(&subject, *kCamelCase, R"(\1 \2)");
  RE2::GlobalReplace(&subject, *kWordAfterId, R"(ID \1)");
  RE2::Replace(&subject, *kPurpose, "");
  RE2::Replace(&subject, *kFate, "s");
  std::string ids = subject;
  RE2::Replace(&ids, kAfterIds, R"(\1)");
  const Cells names = {PlainName(cell), PlainName(subject), PlainName(ids)};
  return std::ranges::any_of(names, [](const std::string& name) {
    return RE2::PartialMatch(name, kOthers) && !RE2::PartialMatch(name, *kItems);
  });
}

// For a list in which no row names the ids. Moves `rows` past the first, if that is a header all the same.
absl::StatusOr<Header> ReadUnusualHeader(CsvRows& rows, const std::string& wanted) {
  for (CsvRows ahead = rows; !ahead.done();) {
    const char delimiter = ahead.CommonestDelimiter();
    ASSIGN_OR_RETURN(const CsvRow row, NextRow(ahead, delimiter));
    if (FilledCells(row.cells) == 0) continue;
    if (wanted.empty() && !std::ranges::all_of(row.cells, IsName)) return Header{.delimiter = delimiter};
    if (!wanted.empty() || FilledCells(row.cells) > 1 || std::ranges::any_of(row.cells, NamesOthers))
      return CannotTell(row);
    rows = ahead;
    const size_t column = std::ranges::find_if_not(row.cells, &std::string::empty) - row.cells.begin();
    return Header{row.cells, column, delimiter};
  }
  return Header{};
}

// Moves `rows` past the header, which is the first row to name the ids, and past any title above it.
absl::StatusOr<Header> ReadHeader(CsvRows& rows, const std::string& wanted) {
  std::vector<CsvRow> title;
  for (CsvRows ahead = rows; !ahead.done() && title.size() < kMostTitleLines;) {
    const char delimiter = ahead.CommonestDelimiter();
    ASSIGN_OR_RETURN(CsvRow row, NextRow(ahead, delimiter));
    std::vector<size_t> found = FindIdColumns(row.cells, wanted.empty() ? kItemId : wanted);
    if (found.empty()) found = FindIdColumns(row.cells, wanted);
    if (found.empty()) {
      if (FilledCells(row.cells) > 0) title.push_back(std::move(row));
      continue;
    }
    if (found.size() > 1) return CannotTell(row);
    for (const CsvRow& above : title) {
      if (std::ranges::none_of(above.cells, HasNumberOrLink)) continue;
      return BadLine(above.line,
                     "it is above the header, but has a number or a link, so it could name an item; move it "
                     "below, or delete it");
    }
    rows = ahead;
    return Header{std::move(row.cells), found[0], delimiter, title.size()};
  }
  return ReadUnusualHeader(rows, wanted);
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

}  // namespace

absl::StatusOr<IdList> ParseIdList(std::string_view text, const std::string& column) {
  const std::string ended = absl::StrCat(text, "\n");
  CsvRows rows(ended);
  ASSIGN_OR_RETURN(const Header header, ReadHeader(rows, column));
  IdList list{.column = header.names.empty() ? "" : header.names[header.column],
              .title_lines = header.title_lines};
  const bool is_stated = !column.empty() || list.column == kItemId;
  while (!rows.done()) {
    ASSIGN_OR_RETURN(const CsvRow row, NextRow(rows, header.delimiter));
    // Lists that were joined repeat their header.
    if (FilledCells(row.cells) == 0 || row.cells == header.names) continue;
    const absl::StatusOr<Id> id = IdIn(row.cells, header);
    if (!id.ok()) return BadLine(row.line, id.status().message());
    if (!is_stated) RETURN_IF_ERROR(CheckNoRival(row, header));
    list.ids.push_back(id->value);
  }
  return list;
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
