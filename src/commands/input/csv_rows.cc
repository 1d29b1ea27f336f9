#include "commands/input/csv_rows.h"

#include <arrow/csv/options.h>
#include <arrow/csv/parser.h>
#include <re2/re2.h>

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_split.h"

namespace genpin {

CsvRows::Row CsvRows::SplitPlainly(std::string_view line, char delimiter) {
  Row row;
  for (const std::string_view cell : absl::StrSplit(line, delimiter))
    row.emplace_back(absl::StripAsciiWhitespace(cell));
  return row;
}

char CsvRows::GuessDelimiter() const {
  const std::string_view line = rest_.substr(0, rest_.find('\n'));
  return std::ranges::max({',', ';', '\t', '|'}, {}, [&](char c) { return std::ranges::count(line, c); });
}

absl::StatusOr<CsvRows::Row> CsvRows::Next(char delimiter) {
  line_ = next_line_;
  if (const std::string_view line = rest_.substr(0, rest_.find('\n')); !absl::StrContains(line, '"')) {
    Take(line.size() + 1);
    return SplitPlainly(line, delimiter);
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
    Row row;
    (void)parser.VisitLastRow([&](const uint8_t* data, uint32_t size, bool) {
      row.emplace_back(absl::StripAsciiWhitespace({reinterpret_cast<const char*>(data), size}));
      return arrow::Status::OK();
    });
    return row;
  }
  return absl::InvalidArgumentError(absl::StrFormat("line %d: a quote is never closed", line_));
}

void CsvRows::Take(size_t bytes) {
  text_ = rest_.substr(0, bytes - 1);
  next_line_ += std::ranges::count(text_, '\n') + 1;
  rest_.remove_prefix(bytes);
}

bool CsvRows::IsWellQuoted(char delimiter) const {
  // Arrow's parser takes any text after a closing quote, and does not tell.
  static const LazyRE2 kQuoted = {R"re("(?:[^"]|"")*" *)re", RE2::Latin1};
  for (std::string_view rest = text_;; rest.remove_prefix(rest.find(delimiter) + 1)) {
    if (RE2::Consume(&rest, *kQuoted) && !rest.empty() && rest.front() != delimiter) return false;
    if (!absl::StrContains(rest, delimiter)) return true;
  }
}

}  // namespace genpin
