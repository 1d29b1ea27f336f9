#include "commands/input/csv_rows.h"

#include <arrow/csv/options.h>
#include <arrow/csv/parser.h>

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"

namespace genpin {

char CsvRows::CommonestDelimiter() const {
  const std::string_view line = rest_.substr(0, rest_.find('\n'));
  return std::ranges::max({',', ';', '\t', '|'}, {}, [&](char c) { return std::ranges::count(line, c); });
}

absl::StatusOr<CsvRow> CsvRows::Next(char delimiter) {
  CsvRow row{.line = line_};
  if (const std::string_view line = rest_.substr(0, rest_.find('\n')); !absl::StrContains(line, '"')) {
    Take(line.size() + 1);
    for (const std::string_view cell : absl::StrSplit(line, delimiter))
      row.cells.emplace_back(absl::StripAsciiWhitespace(cell));
    return row;
  }
  arrow::csv::ParseOptions options;
  options.delimiter = delimiter;
  options.newlines_in_values = true;
  // The parser takes memory for all that it is given, so give it more lines only while a quote is open.
  for (std::string_view lines; lines.size() < rest_.size();) {
    lines = rest_.substr(0, rest_.find('\n', std::min(2 * lines.size(), rest_.size() - 1)) + 1);
    arrow::csv::BlockParser parser(options, /*num_cols=*/-1, /*first_row=*/-1, /*max_num_rows=*/1);
    uint32_t used = 0;
    if (!parser.Parse(lines, &used).ok() || parser.num_rows() != 1) continue;
    Take(used);
    (void)parser.VisitLastRow([&](const uint8_t* data, uint32_t size, bool quoted) {
      const std::string_view cell(reinterpret_cast<const char*>(data), size);
      const std::string_view bare = absl::StripAsciiWhitespace(cell);
      // The parser also keeps what follows the closing quote.
      const bool enclosed =
          quoted && bare != cell &&
          absl::StrContains(lines, absl::StrCat("\"", absl::StrReplaceAll(cell, {{"\"", "\"\""}}), "\""));
      if (enclosed && !bare.empty()) row.padded.emplace(row.cells.size(), cell);
      row.has_late_quote |= !quoted && bare.starts_with('"');
      row.cells.emplace_back(bare);
      if (absl::StrContains(cell, '\n')) row.cells_of_several_lines.emplace_back(cell);
      return arrow::Status::OK();
    });
    return row;
  }
  return absl::InvalidArgumentError(absl::StrFormat("line %d: a quote is never closed", line_));
}

void CsvRows::Take(size_t bytes) {
  line_ += std::ranges::count(rest_.substr(0, bytes), '\n');
  rest_.remove_prefix(bytes);
}

}  // namespace genpin
