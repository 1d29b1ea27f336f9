#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"

namespace genpin {

struct CsvRow {
  size_t line = 0;                 // on which it begins
  std::vector<std::string> cells;  // without white space around them
  std::vector<std::string> cells_of_several_lines;
  std::map<size_t, std::string>
      padded;                   // by place: the whole of each cell whose quotes hold such white space
  bool has_late_quote = false;  // after a cell's leading space, where it quotes nothing
};

// Takes CSV apart a row at a time, since the lines above a header need not have its width. A copy reads on
// from the same place.
class CsvRows {
 public:
  // `text` ends with a newline, and outlives this.
  explicit CsvRows(std::string_view text) : rest_(text) {}

  bool done() const { return rest_.empty(); }
  // In the next line.
  char CommonestDelimiter() const;
  // An error starts with "line N: ".
  absl::StatusOr<CsvRow> Next(char delimiter);

 private:
  void Take(size_t bytes);

  std::string_view rest_;
  size_t line_ = 1;
};

}  // namespace genpin
