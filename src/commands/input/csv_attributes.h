// Attributes in CSV, which says nothing of its columns' types.
#pragma once

#include <arrow/type_fwd.h>

#include <memory>
#include <string_view>

#include "absl/status/statusor.h"
#include "search/filter/attributes.h"

namespace genpin {

// The first line names the columns, and an empty cell is null. The ids stay text, and a KnownAttribute has
// its type. Any other column needs a sure TypeThatFits, or the error has the --schema to add.
absl::StatusOr<std::shared_ptr<arrow::RecordBatch>> ParseCsvAttributes(std::string text,
                                                                       std::string_view id_column,
                                                                       const Schema& known);

}  // namespace genpin
