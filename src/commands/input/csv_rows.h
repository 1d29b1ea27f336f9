#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"

namespace genpin {

// Takes CSV apart a row at a time, since the lines above a header need not have its width.
class CsvRows {
 public:
  // Its cells have no white space around them.
  using Row = std::vector<std::string>;

  // `text` ends with a newline.
  explicit CsvRows(std::string_view text) : rest_(text) {}

  // As if quotes meant nothing.
  static Row SplitPlainly(std::string_view line, char delimiter);

  bool done() const { return rest_.empty(); }
  // The one that the next line has most of.
  char GuessDelimiter() const;
  // An error starts with "line N: ".
  absl::StatusOr<Row> Next(char delimiter);

  // Of the last row: the line on which it began, and all of it but its last newline.
  size_t line() const { return line_; }
  std::string_view text() const { return text_; }
  // Whether each of its cells that begins with a quote also ends with the closing one.
  bool IsWellQuoted(char delimiter) const;

 private:
  void Take(size_t bytes);

  std::string_view rest_;
  std::string_view text_;
  size_t line_ = 0;
  size_t next_line_ = 1;
};

}  // namespace genpin
