// One column of a Parquet file, or of a directory of them.
#pragma once

#include <arrow/type_fwd.h>

#include <string>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "base/file.h"

namespace genpin {

// How to find a column that the user did not name.
struct ColumnRole {
  std::string_view flag;  // which names it
  std::string_view kind;  // its type, in words
  bool (*suits)(const arrow::DataType&);
  std::vector<std::string> usual_names;  // best first
};

class ParquetColumn {
 public:
  // A batch of the column, and the number of its first row among all files' rows.
  using Visit = absl::FunctionRef<absl::Status(size_t first, const arrow::Array&)>;

  // A directory's files count in the order of their paths. `name` may be empty.
  static absl::StatusOr<ParquetColumn> Open(const Path& path, std::string name, const ColumnRole& role);

  size_t rows() const { return rows_; }
  absl::Status VisitFirstBatch(Visit visit) const;
  // On all cores, in bounded memory. An error gets the name of its file.
  absl::Status VisitAll(Visit visit) const;

 private:
  struct Group {
    Path file;
    int number;
    size_t first_row;
    size_t rows;
  };

  absl::Status AddFile(const Path& file, const ColumnRole& role);
  absl::Status VisitGroup(const Group& group, bool whole, Visit visit) const;

  std::string name_;
  std::vector<Group> groups_;  // none is empty
  size_t rows_ = 0;
};

}  // namespace genpin
