#include "commands/input/id_list.h"

#include <arrow/csv/options.h>
#include <arrow/csv/parser.h>
#include <re2/re2.h>

#include <algorithm>
#include <optional>
#include <set>

#include "absl/strings/ascii.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/status.h"
#include "commands/input/ids.h"

namespace genpin {
namespace {

using Row = std::vector<std::string>;

absl::Status BadLine(size_t line, std::string_view problem) {
  return absl::InvalidArgumentError(absl::StrFormat("line %d: %s", line, problem));
}

// The one that `line` has most of.
char DelimiterOf(std::string_view line) {
  return std::ranges::max({',', ';', '\t', '|'}, {}, [&](char c) { return std::ranges::count(line, c); });
}

// Takes CSV apart a row at a time, since the lines above a header need not have its width.
class Rows {
 public:
  // `text` ends with a newline.
  explicit Rows(std::string_view text) : rest_(text) {}

  bool done() const { return rest_.empty(); }
  size_t line() const { return line_; }  // on which the last row began
  std::string_view NextLine() const { return rest_.substr(0, rest_.find('\n')); }

  // Its cells have no white space around them.
  absl::StatusOr<Row> Next(char delimiter) {
    line_ = next_line_;
    arrow::csv::ParseOptions options;
    options.delimiter = delimiter;
    options.newlines_in_values = true;
    options.ignore_empty_lines = false;
    // The parser takes memory for all that it is given, so give it more lines only while a quote is open.
    for (std::string_view lines; lines.size() < rest_.size();) {
      lines = rest_.substr(0, rest_.find('\n', std::min(2 * lines.size(), rest_.size() - 1)) + 1);
      arrow::csv::BlockParser parser(options, /*num_cols=*/-1, /*first_row=*/-1, /*max_num_rows=*/1);
      uint32_t used = 0;
      if (parser.Parse(lines, &used).ok() && parser.num_rows() == 1) return Take(parser, used);
    }
    return BadLine(line_, "a quote is never closed");
  }

 private:
  Row Take(const arrow::csv::BlockParser& parser, size_t used) {
    next_line_ += std::ranges::count(rest_.substr(0, used), '\n');
    rest_.remove_prefix(used);
    Row row;
    (void)parser.VisitLastRow([&](const uint8_t* data, uint32_t size, bool) {
      row.emplace_back(absl::StripAsciiWhitespace({reinterpret_cast<const char*>(data), size}));
      return arrow::Status::OK();
    });
    return row;
  }

  std::string_view rest_;
  size_t line_ = 0;
  size_t next_line_ = 1;
};

bool IsBlank(const Row& row) { return std::ranges::all_of(row, &std::string::empty); }
size_t FilledCells(const Row& row) { return row.size() - std::ranges::count(row, ""); }

struct Header {
  Row names;  // empty if the list has none
  size_t column = 0;
  char delimiter = ',';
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

// Moves `rows` past the header. That is the first row to name the ids, unless a row above it holds one.
// Failing that, it is a first row of one cell of letters, which cannot be a mistyped id.
absl::StatusOr<Header> ReadHeader(Rows& rows, const std::string& wanted) {
  std::optional<Rows> after_first;
  Header first;
  for (Rows ahead = rows; !ahead.done();) {
    const char delimiter = DelimiterOf(ahead.NextLine());
    ASSIGN_OR_RETURN(Row row, ahead.Next(delimiter));
    if (const std::vector<size_t> found = FindIdColumns(row, wanted); !found.empty()) {
      if (found.size() > 1) return CannotTell(ahead.line(), Pick(row, found));
      rows = ahead;
      return Header{std::move(row), found[0], delimiter};
    }
    if (!after_first && !IsBlank(row)) {
      after_first = ahead;
      first = {row, 0, delimiter};
    }
    if (std::ranges::any_of(row, [](const std::string& cell) { return ParseId(cell).ok(); })) break;
  }
  if (!after_first) return Header{};
  const auto is_words = [](const std::string& cell) {
    static const LazyRE2 kWords = {"[[:alpha:]_ ]*"};
    static const LazyRE2 kMissingNumber = {"(?i)nan|na|null|none|inf|infinity"};
    return RE2::FullMatch(cell, *kWords) && !RE2::FullMatch(cell, *kMissingNumber);
  };
  if (wanted.empty() && !std::ranges::all_of(first.names, is_words))
    return Header{.delimiter = first.delimiter};
  if (!wanted.empty() || FilledCells(first.names) > 1) return CannotTell(after_first->line(), first.names);
  rows = *after_first;
  first.column = std::ranges::find_if_not(first.names, &std::string::empty) - first.names.begin();
  return first;
}

// Refuses a header that does not say what its ids are of, if another column holds some too. pandas and R put
// row labels first, without a name, and a column called id outranks those.
absl::Status CheckNoRival(Rows rows, const Header& header) {
  const size_t line = rows.line();
  const Row& names = header.names;
  const size_t first = names[0].empty() && !FindIdColumns(names, "").empty() ? 1 : 0;
  std::set<size_t> rivals = {header.column};
  while (!rows.done()) {
    ASSIGN_OR_RETURN(const Row row, rows.Next(header.delimiter));
    for (size_t i = first; i < std::min(row.size(), names.size()); ++i) {
      if (i != header.column && LooksLikeId(row[i])) rivals.insert(i);
    }
  }
  return rivals.size() > 1 ? CannotTell(line, Pick(names, rivals)) : absl::OkStatus();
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
  Rows rows(ended);
  ASSIGN_OR_RETURN(const Header header, ReadHeader(rows, column));
  IdList list{.column = header.names.empty() ? "" : header.names[header.column]};
  if (column.empty() && header.names.size() > 1 && !NamesItems(list.column)) {
    RETURN_IF_ERROR(CheckNoRival(rows, header));
  }
  while (!rows.done()) {
    ASSIGN_OR_RETURN(const Row row, rows.Next(header.delimiter));
    // Lists that were joined repeat their header.
    if (IsBlank(row) || row == header.names) continue;
    const absl::StatusOr<Id> id = IdIn(row, header);
    if (!id.ok()) return BadLine(rows.line(), id.status().message());
    list.ids.push_back(id->value);
  }
  return list;
}

}  // namespace genpin
