#include <arrow/io/file.h>
#include <arrow/ipc/reader.h>
#include <arrow/type.h>
#include <parquet/exception.h>

#include "absl/algorithm/container.h"
#include "commands/input/table_part.h"

namespace genpin {
namespace {

// With all `fields` if none is named.
std::shared_ptr<arrow::ipc::RecordBatchFileReader> OpenReader(const Path& file, std::vector<int> fields) {
  arrow::ipc::IpcReadOptions options;
  options.included_fields = std::move(fields);
  options.use_threads = false;
  PARQUET_ASSIGN_OR_THROW(const auto bytes, arrow::io::ReadableFile::Open(file));
  PARQUET_ASSIGN_OR_THROW(auto reader, arrow::ipc::RecordBatchFileReader::Open(bytes, options));
  return reader;
}

}  // namespace

// It is one group, since Arrow does not tell a batch's size without reading it.
TablePart OpenFeatherPart(const Path& file) {
  // The last one's footer would lead to the first one's rows.
  CheckNoSeam(file, static_cast<int64_t>(std::filesystem::file_size(file)), "ARROW1ARROW1");
  const auto whole = OpenReader(file, {});
  PARQUET_ASSIGN_OR_THROW(const int64_t rows, whole->CountRows());
  if (rows < 0 || rows > UINT32_MAX) throw parquet::ParquetException("it has an impossible size");
  const auto read = [file, names = whole->schema()->field_names()](
                        int /*group*/, const std::vector<std::string>& columns, size_t /*rows*/) {
    std::vector<int> fields;
    for (int i = 0; i < std::ssize(names); ++i) {
      if (absl::c_linear_search(columns, names[i])) fields.push_back(i);
    }
    return [reader = OpenReader(file, fields), next = 0]() mutable -> std::shared_ptr<arrow::RecordBatch> {
      if (next == reader->num_record_batches()) return nullptr;
      PARQUET_ASSIGN_OR_THROW(auto batch, reader->ReadRecordBatch(next++));
      return batch;
    };
  };
  return {whole->schema(), {static_cast<size_t>(rows)}, read};
}

}  // namespace genpin
