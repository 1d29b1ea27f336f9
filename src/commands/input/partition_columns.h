// The columns that a partitioned table keeps in the names of its folders, such as region=DE.
#pragma once

#include <arrow/type_fwd.h>

#include <memory>
#include <span>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "search/filter/attributes.h"

namespace genpin {

// A row for each of the `parts` under `table`. The names hold no type. So a column is read as its `known`
// attribute needs. Any other is of int64s or booleans if all its values are written as such, or else of
// strings.
absl::StatusOr<std::shared_ptr<arrow::RecordBatch>> PartitionColumns(const Path& table,
                                                                     std::span<const Path> parts,
                                                                     const Schema& known);

}  // namespace genpin
