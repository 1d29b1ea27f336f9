#include "commands/input/table_part.h"

#include <arrow/buffer.h>
#include <arrow/io/file.h>
#include <parquet/exception.h>

#include "absl/strings/match.h"

namespace genpin {

void CheckNoSeam(const Path& file, int64_t bytes, std::string_view seam) {
  PARQUET_ASSIGN_OR_THROW(const auto mapped,
                          arrow::io::MemoryMappedFile::Open(file, arrow::io::FileMode::READ));
  PARQUET_ASSIGN_OR_THROW(const auto start, mapped->ReadAt(0, bytes));
  if (absl::StrContains(std::string_view(*start), seam))
    throw parquet::ParquetException("it is several files joined end to end, which belong in a directory");
}

}  // namespace genpin
