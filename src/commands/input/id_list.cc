#include "commands/input/id_list.h"

#include <re2/re2.h>

#include <algorithm>
#include <optional>
#include <ranges>
#include <set>
#include <span>
#include <utility>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "base/status.h"
#include "commands/input/csv_rows.h"
#include "commands/input/ids.h"

namespace genpin {
namespace {

using Row = CsvRows::Row;

// Any more are taken for another list.
constexpr size_t kMostTitleLines = 8;
// Spreadsheets have no more.
constexpr uint64_t kMostRows = 1 << 20;
const LazyRE2 kYear = {R"(\b(19|20)\d\d\b)"};

absl::Status BadLine(size_t line, std::string_view problem) {
  return absl::InvalidArgumentError(absl::StrFormat("line %d: %s", line, problem));
}

bool IsBlank(const Row& row) { return std::ranges::all_of(row, &std::string::empty); }
size_t FilledCells(const Row& row) { return row.size() - std::ranges::count(row, ""); }

struct Header {
  Row names;  // empty if the list has none
  size_t column = 0;
  char delimiter = ',';
  size_t title_lines = 0;
};

absl::Status CannotTell(size_t line, const Row& columns) {
  return BadLine(line, absl::StrCat("cannot tell the ids among the columns \"",
                                    absl::StrJoin(columns, "\", \""), "\"; name theirs with --id-column"));
}

Row Pick(const Row& row, const auto& columns) {
  Row picked;
  for (const size_t column : columns) picked.push_back(row[column]);
  return picked;
}

bool IsMissingNumber(std::string_view cell) {
  static const LazyRE2 kMissingNumber = {"(?i)nan|#?n/?a|null|none|inf|infinity"};
  return RE2::FullMatch(cell, *kMissingNumber);
}

std::string WithoutDates(std::string_view cell) {
  static const LazyRE2 kDateOrTime = {
      R"((\b(19|20)\d\d[-/.]\d\d?([-/.]\d\d?)?(T|\b))|\b\d\d?[-/.](\d\d?|[[:alpha:]]{3})[-/.]\d\d(\d\d)?\b)"
      R"(|\d\d?:\d\d(:\d\d([.,]\d+)?)?(Z|[-+]\d\d(:?\d\d)?| [-+]\d\d:?\d\d\b)?)"};
  std::string text(cell);
  RE2::GlobalReplace(&text, *kDateOrTime, "");
  return text;
}

// Whether all of `cell` could stand for an item, in a form that is no id: a link, a code, a number that was
// formatted or lost, or several numbers.
bool CouldNameItem(std::string_view cell) {
  static const LazyRE2 kForms = {R"(\S*(\d|\xEF\xBC[\x90-\x99]|://|www\.)\S*|[^[:alpha:]]*\d[^[:alpha:]]*)",
                                 RE2::Latin1};
  static const LazyRE2 kMailAddress = {R"([\w.+-]+@[\w.-]+\.[[:alpha:]]+)"};
  if (RE2::FullMatch(cell, *kMailAddress)) return false;
  return IsMissingNumber(cell) || RE2::FullMatch(absl::StripAsciiWhitespace(WithoutDates(cell)), *kForms);
}

// The same, or there is such a thing among its words. A year is none.
bool CouldMentionItem(std::string_view cell) {
  static const LazyRE2 kMention = {R"(\d{4}|\d[,.' ]\d{3}|://)"};
  std::string text = WithoutDates(cell);
  RE2::GlobalReplace(&text, *kYear, "");
  return RE2::PartialMatch(text, *kMention);
}

bool CouldHoldItem(std::string_view cell) {
  return (CouldNameItem(cell) && !IsMissingNumber(cell)) || CouldMentionItem(cell);
}

// Whether `id` is one of the numbers in `cell`, as in a link to that item.
bool Repeats(std::string_view cell, std::string_view id) {
  static const LazyRE2 kNumber = {R"((\d+))", RE2::Latin1};
  for (std::string_view number; RE2::FindAndConsume(&cell, *kNumber, &number);) {
    if (number == id) return true;
  }
  return false;
}

bool SpeaksOfItems(const std::string& name) {
  static const LazyRE2 kOfItems = {
      "(.*(video|item|clip|movie|film|content|asset|media|post|url|link)s?|vid)"
      "(ids?|no|nr|number|code|key|ref)?"};
  return RE2::FullMatch(PlainName(name), *kOfItems);
}

// Such as "Video to remove".
bool HasWordForItems(const std::string& name) {
  static const LazyRE2 kWord = {"([[:alpha:]]+)", RE2::Latin1};
  std::string_view rest = name;
  for (std::string word; RE2::FindAndConsume(&rest, *kWord, &word);) {
    if (SpeaksOfItems(word)) return true;
  }
  return SpeaksOfItems(name);
}

// Such as a title has beside it.
bool IsNoName(const std::string& name) {
  return name.empty() || WithoutDates(name) != name || RE2::PartialMatch(name, *kYear);
}

// Such as "Sheet1".
bool IsSheetName(const Row& cells) {
  static const LazyRE2 kNumberedWord = {R"(([[:alpha:]]{3,})[-_]?\d\d?)"};
  std::string word;
  return FilledCells(cells) == 1 && RE2::FullMatch(cells[0], *kNumberedWord, &word) && !SpeaksOfItems(word);
}

// Such as "Week:,W01": the label says that the values are no items, and none is a bare number.
bool IsLabelled(const Row& cells) {
  static const LazyRE2 kNumber = {R"([^[:alpha:]]*\d[^[:alpha:]]*)"};
  const std::string label(absl::StripSuffix(cells[0], ":"));
  if (label == cells[0] || CouldNameItem(label) || SpeaksOfItems(label) ||
      !FindIdColumns({label}, "").empty())
    return false;
  return std::ranges::none_of(cells, [](const std::string& cell) {
    return LooksLikeId(cell) || RE2::FullMatch(WithoutDates(cell), *kNumber);
  });
}

// Such as "5001 (urgent)". A date is none, nor is the short number of "12 videos to remove", nor a likely
// year that words follow in the same cell.
bool BeginsWithId(std::string_view line) {
  static const LazyRE2 kYearFirst = {R"(^[\s"]*202\d\b[^,;|\t"]*\pL)"};
  if (RE2::PartialMatch(line, *kYearFirst)) return false;
  static const LazyRE2 kNumberFirst = {R"(^[\s"]*-?(\d+)\b( [[:alpha:]])?)", RE2::Latin1};
  std::string number;
  std::string word;
  return RE2::PartialMatch(line, *kNumberFirst) &&
         RE2::PartialMatch(WithoutDates(line), *kNumberFirst, &number, &word) &&
         (word.empty() || number.size() >= 4);
}

// What stands above a header is passed over, so it must not be a list of its own.
class Title {
 public:
  void Add(const CsvRows& rows, char delimiter) {
    size_t number = rows.line();
    for (const std::string_view line : absl::StrSplit(rows.text(), '\n')) {
      const Row cells = CsvRows::SplitPlainly(line, delimiter);
      if (!IsBlank(cells)) lines_.emplace_back(number, line, !BeginsWithId(line) && IsPlausible(cells));
      ++number;
    }
  }

  // `delimiter` is the header's.
  absl::StatusOr<size_t> Lines(char delimiter) const {
    for (const Line& line : lines_) {
      if (line.plausible && std::ranges::none_of(CsvRows::SplitPlainly(line.text, delimiter), LooksLikeId))
        continue;
      return BadLine(line.number, "it is above the header, but could be a row; move it below, or delete it");
    }
    return lines_.size();
  }

 private:
  struct Line {
    size_t number = 0;
    std::string_view text;
    bool plausible = false;
  };

  bool IsPlausible(const Row& cells) {
    // One line may give a ticket's number.
    if (std::ranges::any_of(cells, CouldMentionItem)) ++mentions_;
    if (lines_.size() >= kMostTitleLines || mentions_ > 1) return false;
    return std::ranges::none_of(cells, CouldNameItem) || IsLabelled(cells) ||
           (lines_.empty() && IsSheetName(cells));
  }

  std::vector<Line> lines_;
  size_t mentions_ = 0;
};

// Such as "502 (urgent)", "video 5002" or a link. A note's "1. spam", "50% copied" or "ticket 1234" is none,
// but where the quotes look `stray`, any long number counts.
bool CouldBeMiswrittenId(std::string_view cell, bool stray) {
  static const LazyRE2 kLongNumber = {R"(\p{Nd}{3})"};
  if (stray && RE2::PartialMatch(WithoutDates(cell), *kLongNumber)) return true;
  // Other scripts write whole sentences without a space.
  static const LazyRE2 kAsciiOrDigits = {R"([[:ascii:]\p{Nd}]*)"};
  if (RE2::FullMatch(cell, *kAsciiOrDigits) && CouldNameItem(cell)) return !IsMissingNumber(cell);
  static const LazyRE2 kLabelled = {R"(([[:alpha:]_ ]+)[:# ]+\d+)"};
  if (std::string label; RE2::FullMatch(cell, *kLabelled, &label))
    return SpeaksOfItems(label) || !FindIdColumns({label}, "").empty();
  static const LazyRE2 kCountInProse = {R"(^\d\d?([.)%]|[-/:]\S|\pZ?\pL))"};
  return BeginsWithId(cell) && !RE2::PartialMatch(cell, *kCountInProse);
}

// Whether `cells` could be a row with another id than `id`. Delimiters in the cells before the id move it
// right.
bool CouldBeAnotherRow(const Row& cells, const Header& header, std::string_view id, bool stray) {
  // A row may lack its last cells. But a note may have a number for a line, and be followed by one.
  const bool is_short = cells.size() < header.names.size();
  if (is_short && cells.size() <= std::max<size_t>(header.column, 1)) return false;
  const size_t spare = is_short || header.column == 0 ? 0 : cells.size() - header.names.size();
  const auto places = std::span(cells).subspan(header.column, spare + 1);
  if (std::ranges::find(places, id) != places.end()) return false;
  const auto has_quote = [](const std::string& cell) { return absl::StrContains(cell, '"'); };
  if (is_short && std::ranges::any_of(cells | std::views::take(header.column), has_quote)) return false;
  if (std::ranges::any_of(places, LooksLikeId)) return true;
  // Past a closing quote come the row's own cells, which may well hold links and codes.
  const auto is_inside = [](const std::string& cell) { return !cell.ends_with('"'); };
  return std::ranges::any_of(
      cells | std::views::take_while(is_inside) | std::views::drop(header.column) |
          std::views::take(spare + 1),
      [&](const std::string& cell) { return CouldBeMiswrittenId(cell, stray) && !Repeats(cell, id); });
}

// A quote that someone opened and did not close ends at the next, and makes one cell of the rows in between.
// `id` is the id of the row that was read last.
absl::Status CheckNoRowInside(const CsvRows& rows, const Header& header, std::string_view id) {
  if (!absl::StrContains(rows.text(), '\n')) return absl::OkStatus();
  const auto refuse = [&](size_t line, std::string_view what) {
    return BadLine(rows.line(),
                   absl::StrFormat("a quote opens here, and runs on to line %d, %s; close the quote, "
                                   "or keep the cell on one line",
                                   line, what));
  };
  static const LazyRE2 kInchOrDittoMark = {R"(\n[^"]*[\d,;|\t]"([^"]|$))", RE2::Latin1};
  const bool stray = RE2::PartialMatch(WithoutDates(rows.text()), *kInchOrDittoMark);
  size_t number = rows.line();
  for (const std::string_view line : absl::StrSplit(rows.text(), '\n')) {
    if (CouldBeAnotherRow(CsvRows::SplitPlainly(line, header.delimiter), header, id,
                          stray && number > rows.line()))
      return refuse(std::max(number, rows.line() + 1), "which could be a row");
    ++number;
  }
  return rows.IsWellQuoted(header.delimiter) ? absl::OkStatus()
                                             : refuse(number - 1, "where it ends inside a cell");
}

// Moves `rows` past the header. That is the first row to name the ids, unless a row above it holds one.
// Failing that, it is a first row of one cell of letters, which cannot be a mistyped id.
absl::StatusOr<Header> ReadHeader(CsvRows& rows, const std::string& wanted) {
  std::optional<CsvRows> after_first;
  Header first;
  Title title;
  for (CsvRows ahead = rows; !ahead.done();) {
    const char delimiter = ahead.GuessDelimiter();
    ASSIGN_OR_RETURN(Row row, ahead.Next(delimiter));
    if (const std::vector<size_t> found = FindIdColumns(row, wanted); !found.empty()) {
      if (found.size() > 1) return CannotTell(ahead.line(), Pick(row, found));
      rows = ahead;
      Header header{std::move(row), found[0], delimiter};
      ASSIGN_OR_RETURN(header.title_lines, title.Lines(delimiter));
      RETURN_IF_ERROR(CheckNoRowInside(rows, header, ""));
      return header;
    }
    if (!after_first && !IsBlank(row)) {
      after_first = ahead;
      first = {row, 0, delimiter};
    }
    if (std::ranges::any_of(row, [](const std::string& cell) { return ParseId(cell).ok(); })) break;
    title.Add(ahead, delimiter);
  }
  if (!after_first) return Header{};
  const auto is_words = [](const std::string& cell) {
    static const LazyRE2 kWords = {"[[:alpha:]_ ]*"};
    return RE2::FullMatch(cell, *kWords) && !IsMissingNumber(cell);
  };
  if (wanted.empty() && !std::ranges::all_of(first.names, is_words))
    return Header{.delimiter = first.delimiter};
  if (!wanted.empty() || FilledCells(first.names) > 1) return CannotTell(after_first->line(), first.names);
  rows = *after_first;
  first.column = std::ranges::find_if_not(first.names, &std::string::empty) - first.names.begin();
  return first;
}

// A name that stands alone may be the sheet's title. So may one that shows two of three signs: it is a
// plural, it stands beside a blank or a date, and its column holds a number with which rows begin.
bool CouldBeTitle(CsvRows rows, const Header& header) {
  if (FilledCells(header.names) == 1) return true;
  const bool plural = PlainName(header.names[header.column]).ends_with('s');
  if (plural == std::ranges::any_of(header.names | std::views::drop(1), IsNoName)) return plural;
  while (!rows.done()) {
    const absl::StatusOr<Row> row = rows.Next(header.delimiter);
    if (!row.ok()) break;
    if (header.column < row->size() && ((*row)[header.column] == "0" || (*row)[header.column] == "1"))
      return true;
  }
  return false;
}

// pandas and R put row labels first, without a name, and a column called id outranks those.
size_t FirstRival(const Row& names) { return names[0].empty() && !FindIdColumns(names, "").empty() ? 1 : 0; }

// Refuses a header that does not say what its ids are of, if another column could hold the items.
absl::Status CheckNoRival(CsvRows rows, const Header& header) {
  const size_t line = rows.line();
  const Row& names = header.names;
  const size_t first = FirstRival(names);
  std::set<size_t> rivals = {header.column};
  int64_t count = 0;
  bool numbers_rows = true;
  while (!rows.done()) {
    ASSIGN_OR_RETURN(const Row row, rows.Next(header.delimiter));
    if (IsBlank(row) || row == names || row.size() <= header.column) continue;
    numbers_rows = row[header.column] == absl::StrCat(++count) && numbers_rows;
    for (size_t i = first; i < std::min(row.size(), names.size()); ++i) {
      if (row[i].empty() || rivals.contains(i)) continue;
      if (CouldHoldItem(row[i]) || SpeaksOfItems(names[i])) rivals.insert(i);
    }
  }
  if (rivals.size() > 1) return CannotTell(line, Pick(names, rivals));
  return numbers_rows && count > 1 && FilledCells(names) > 1 ? CannotTell(line, names) : absl::OkStatus();
}

// Whether the ids could number a sheet's rows, though those were sorted and up to half were deleted. The
// first row's number is `top` at most.
bool CouldNumberRows(const std::vector<int64_t>& ids, int64_t top) {
  if (ids.empty()) return false;
  const auto [least, most] = std::ranges::minmax(ids);
  if (least < 0 || std::cmp_greater(most, kMostRows)) return false;
  return least == most ? most <= top : std::cmp_less(most - least, 2 * ids.size());
}

// A column named for items may number the rows all the same. Refuses it if another column could hold other
// items than `ids`. Ids may follow one another too, so unless they begin where rows do, that column's name
// must not say that it holds something else.
absl::Status CheckNoRowNumbers(CsvRows rows, const Header& header, const std::vector<int64_t>& ids) {
  const size_t line = rows.line();
  const int64_t top = static_cast<int64_t>(line) + 1;  // a sheet counts its title and header too
  if (!CouldNumberRows(ids, top)) return absl::OkStatus();
  const Row& names = header.names;
  const bool from_the_top = std::ranges::min(ids) <= top;
  std::vector<size_t> suspects;
  for (size_t i = FirstRival(names); i < names.size(); ++i) {
    if (i != header.column && (from_the_top || HasWordForItems(names[i]) || IsNoName(names[i])))
      suspects.push_back(i);
  }
  for (auto id = ids.begin(); !rows.done();) {
    ASSIGN_OR_RETURN(const Row row, rows.Next(header.delimiter));
    if (IsBlank(row) || row == names) continue;
    for (const size_t i : suspects) {
      if (row[i].empty()) continue;
      // Of two numbers, the smaller would be the row's.
      const absl::StatusOr<Id> other = ParseId(row[i]);
      if (other.ok() ? other->value < 0 || other->value > *id
                     : CouldHoldItem(row[i]) && !Repeats(row[i], absl::StrCat(*id))) {
        return CannotTell(line, Pick(names, std::set{header.column, i}));
      }
    }
    ++id;
  }
  return absl::OkStatus();
}

// "1,234,567", or an id beside a count, would take down other items.
absl::StatusOr<Id> IdIn(const Row& row, const Header& header) {
  if (header.names.empty() && FilledCells(row) > 1) {
    return absl::InvalidArgumentError(
        "it has several values; write one id on each line, or head the ids' column with item_id");
  }
  if (!header.names.empty() && row.size() != header.names.size()) {
    return absl::InvalidArgumentError(
        absl::StrFormat("it has %d cells, but the header has %d", row.size(), header.names.size()));
  }
  return ParseId(row[header.column]);
}

}  // namespace

absl::StatusOr<IdList> ParseIdList(std::string_view text, const std::string& column) {
  const std::string ended = absl::StrCat(text, "\n");
  CsvRows rows(ended);
  ASSIGN_OR_RETURN(const Header header, ReadHeader(rows, column));
  IdList list{.column = header.names.empty() ? "" : header.names[header.column],
              .title_lines = header.title_lines};
  const bool chosen = column.empty() && header.names.size() > 1;
  const CsvRows body = rows;
  if (chosen && (!NamesItems(list.column) || CouldBeTitle(body, header))) {
    RETURN_IF_ERROR(CheckNoRival(body, header));
  }
  while (!rows.done()) {
    ASSIGN_OR_RETURN(const Row row, rows.Next(header.delimiter));
    // Lists that were joined repeat their header.
    if (IsBlank(row) || row == header.names) continue;
    const absl::StatusOr<Id> id = IdIn(row, header);
    RETURN_IF_ERROR(CheckNoRowInside(rows, header, header.column < row.size() ? row[header.column] : ""));
    if (!id.ok()) return BadLine(rows.line(), id.status().message());
    list.ids.push_back(id->value);
  }
  if (chosen) RETURN_IF_ERROR(CheckNoRowNumbers(body, header, list.ids));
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
