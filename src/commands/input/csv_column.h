// The type of a column of CSV, as far as its cells leave no doubt of it.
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

// `known` is the cluster's attribute, or null.
absl::StatusOr<std::shared_ptr<arrow::Array>> TypedCells(const CsvColumn& column, const pb::Attribute* known);

}  // namespace genpin
