// A column of CSV, converted to the type that it is declared to have.
#pragma once

#include <arrow/type_fwd.h>

#include <memory>
#include <span>
#include <string_view>

#include "absl/status/statusor.h"
#include "search/filter/attributes.h"

namespace genpin {

struct CsvColumn {
  std::string_view name;
  std::shared_ptr<arrow::Array> cells;  // large strings
  std::span<const size_t> lines;        // of each
  char delimiter = ',';
};

// An error names the line and the cell.
absl::StatusOr<std::shared_ptr<arrow::Array>> ConvertCells(const CsvColumn& column, const pb::Attribute& to);

// For a column that nobody has declared.
struct FittingType {
  pb::Attribute attribute;  // the narrowest that holds its cells
  // They are all ISO times, all lists in JSON or all true or false, or else have no digit. Any other digits
  // could be a count, a fraction, a code or a spreadsheet's date.
  bool is_sure = false;
};
FittingType TypeThatFits(const CsvColumn& column);

}  // namespace genpin
