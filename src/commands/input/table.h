// The rows of a Parquet or Feather file, or of a directory of them.
#pragma once

#include <arrow/type_fwd.h>

#include <memory>
#include <string>
#include <vector>

#include "absl/base/attributes.h"
#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "base/file.h"
#include "commands/input/range_index.h"
#include "commands/input/table_part.h"

namespace genpin {

// An error in reading a part, or from a callback, gets the name of that part.
class Table {
 public:
  // The names of the columns to read from a part that has this schema.
  using Choose = absl::FunctionRef<absl::StatusOr<std::vector<std::string>>(const arrow::Schema&)>;
  // Some rows of the chosen columns, and the number of the first among all parts' rows.
  using Visit = absl::FunctionRef<absl::Status(size_t first, const arrow::RecordBatch&)>;

  // Reads the footers alone. Refuses a table with no rows, and parts for which `choose` differs.
  static absl::StatusOr<Table> Open(const Path& path, Choose choose);
  // For `rows` that have been read from `file` in another way.
  static absl::StatusOr<Table> Of(const Path& file, const std::shared_ptr<arrow::RecordBatch>& rows,
                                  Choose choose);

  // The same rows, in one of the chosen columns.
  Table Only(const std::string& column) const;

  size_t rows() const { return rows_; }
  const std::vector<std::string>& columns() const { return columns_; }
  // The rows of each part that has any.
  const std::vector<size_t>& part_rows() const { return part_rows_; }
  const std::vector<Path>& part_files() const { return part_files_; }
  // Those parts' places, sorted by the numbers in their names, as Dask does.
  std::vector<size_t> PartsByNumber() const;

  absl::Status VisitFirstRow(Visit visit) const;
  // On all cores, in bounded memory.
  absl::Status VisitAll(Visit visit) const;

 private:
  struct Source {
    Path file;
    TablePart part;
    std::optional<RangeIndex> index;  // which is read as a column
    size_t first_row;
  };
  struct Group {
    std::shared_ptr<const Source> source;
    int number;
    size_t first_row;
    size_t rows;
  };

  absl::Status AddPart(const Path& file, const TablePart& part, Choose choose);
  absl::Status CheckSummary(const Path& file) const;
  // Visits the group's first `rows` rows.
  absl::Status VisitGroup(const Group& group, size_t rows, Visit visit) const;

  std::vector<std::string> columns_;
  std::vector<Group> groups_;  // none is empty
  std::vector<size_t> part_rows_;
  std::vector<Path> part_files_;
  size_t rows_ = 0;
};

// Refuses a column with an extension type, at any depth, whose meaning we do not know. What it is stored as
// may mean anything: pandas keeps a Period as a count of days or months.
absl::Status CheckMeaningIsKnown(const arrow::Field& column);

// As fastparquet saves lists. Read as a string, ["DE"] would pass a none_of for DE.
bool IsJson(const arrow::DataType& type);

// The values of a categorical array. Any other is returned as it is. Throws if Arrow cannot do that.
std::shared_ptr<arrow::Array> WithoutDictionary(const std::shared_ptr<arrow::Array>& array);

// What an extension type, such as a tensor, is stored as. Any other array is returned as it is.
const arrow::Array& StorageOf(const arrow::Array& array ABSL_ATTRIBUTE_LIFETIME_BOUND);
const arrow::DataType& StorageOf(const arrow::DataType& type ABSL_ATTRIBUTE_LIFETIME_BOUND);

}  // namespace genpin
