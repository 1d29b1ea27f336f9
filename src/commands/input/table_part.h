// One file of a table, in whatever format. All that is here throws, as Parquet's own code does.
#pragma once

#include <arrow/type_fwd.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/file.h"

namespace genpin {

struct TablePart {
  // Null at the group's end.
  using NextBatch = std::function<std::shared_ptr<arrow::RecordBatch>()>;

  std::shared_ptr<arrow::Schema> schema;  // may be null if there are no rows
  std::vector<size_t> group_rows;
  // For the first `rows` of a group. It may give more rows and columns than were asked for. Thread-safe.
  std::function<NextBatch(int group, const std::vector<std::string>& columns, size_t rows)> read;
};

// Refuses a file whose first `bytes` have the `seam`, where one file ends and the next begins.
void CheckNoSeam(const Path& file, int64_t bytes, std::string_view seam);

TablePart OpenParquetPart(const Path& file);
// Feather is Arrow's IPC file.
TablePart OpenFeatherPart(const Path& file);

}  // namespace genpin
