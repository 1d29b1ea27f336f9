#include <arrow/record_batch.h>
#include <parquet/arrow/reader.h>
#include <parquet/exception.h>
#include <parquet/file_reader.h>
#include <parquet/metadata.h>

#include <algorithm>

#include "absl/algorithm/container.h"
#include "commands/input/table_part.h"

namespace genpin {
namespace {

constexpr size_t kBatchRows = 4096;

using Footer = std::shared_ptr<parquet::FileMetaData>;

// Without a `footer` it parses the file's, which describes every group.
std::unique_ptr<parquet::arrow::FileReader> OpenReader(const Path& file, const Footer& footer = nullptr,
                                                       size_t batch_rows = kBatchRows) {
  parquet::ReaderProperties properties;
  properties.enable_buffered_stream();
  properties.set_buffer_size(1 << 20);
  properties.set_page_checksum_verification(true);
  parquet::ArrowReaderProperties streaming;
  streaming.set_pre_buffer(false);
  streaming.set_arrow_extensions_enabled(true);  // Otherwise JSON would pass for plain strings.
  // Spark's times. In nanoseconds, the year 9999 would wrap around.
  streaming.set_coerce_int96_timestamp_unit(arrow::TimeUnit::MICRO);
  streaming.set_batch_size(static_cast<int64_t>(batch_rows));
  parquet::arrow::FileReaderBuilder builder;
  PARQUET_THROW_NOT_OK(builder.OpenFile(file, /*memory_map=*/false, properties, footer));
  PARQUET_ASSIGN_OR_THROW(auto reader, builder.properties(streaming)->Build());
  return reader;
}

// A footer counts the rows for the file, for each group and for each column. Readers believe different ones.
void CheckRowCounts(const parquet::FileMetaData& footer) {
  int64_t total = 0;
  for (int i = 0; i < footer.num_row_groups(); ++i) {
    const auto group = footer.RowGroup(i);
    const int64_t rows = group->num_rows();
    if (rows < 0 || rows > UINT32_MAX) throw parquet::ParquetException("a row group has an impossible size");
    for (int leaf = 0; leaf < footer.num_columns(); ++leaf) {
      const int64_t values = group->ColumnChunk(leaf)->num_values();
      if (footer.schema()->Column(leaf)->max_repetition_level() == 0 && values != rows) {
        throw parquet::ParquetException("a row group counts ", rows, " rows, but a column of it ", values);
      }
    }
    total += rows;
  }
  if (total != footer.num_rows()) {
    throw parquet::ParquetException("its footer counts ", footer.num_rows(), " rows, but its row groups ",
                                    total);
  }
}

// Files joined end to end, as by cat or getmerge, can read as the first of them under the last one's footer.
// The last file then starts within as many bytes as that footer does not account for.
void CheckNotJoined(const Path& file, const parquet::FileMetaData& footer) {
  auto spare = static_cast<int64_t>(std::filesystem::file_size(file));
  for (int i = 0; i < footer.num_row_groups(); ++i) {
    for (int leaf = 0; leaf < footer.num_columns(); ++leaf) {
      spare -= std::clamp<int64_t>(footer.RowGroup(i)->ColumnChunk(leaf)->total_compressed_size(), 0, spare);
    }
  }
  CheckNoSeam(file, spare, "PAR1PAR1");
}

std::vector<int> LeavesOf(const parquet::SchemaDescriptor& schema, const std::vector<std::string>& names) {
  std::vector<int> leaves;
  for (int i = 0; i < schema.num_columns(); ++i) {
    if (absl::c_linear_search(names, schema.GetColumnRoot(i)->name())) leaves.push_back(i);
  }
  return leaves;
}

TablePart::NextBatch ReadGroup(const Path& file, const Footer& footer, int group,
                               const std::vector<std::string>& columns, size_t rows) {
  struct Readers {
    std::unique_ptr<parquet::arrow::FileReader> file;
    std::unique_ptr<arrow::RecordBatchReader> batches;  // refers to `file`
  };
  const auto readers = std::make_shared<Readers>();
  readers->file = OpenReader(file, footer, std::min(rows, kBatchRows));
  const std::vector<int> leaves = LeavesOf(*footer->schema(), columns);
  PARQUET_ASSIGN_OR_THROW(readers->batches, readers->file->GetRecordBatchReader({group}, leaves));
  return [readers] {
    PARQUET_ASSIGN_OR_THROW(auto batch, readers->batches->Next());
    return batch;
  };
}

}  // namespace

TablePart OpenParquetPart(const Path& file) {
  const auto reader = OpenReader(file);
  const auto footer = reader->parquet_reader()->metadata();
  CheckNotJoined(file, *footer);
  CheckRowCounts(*footer);
  TablePart part{.read = std::bind_front(ReadGroup, file, footer)};
  // An empty partition's columns may have no type.
  if (footer->num_rows() > 0) PARQUET_THROW_NOT_OK(reader->GetSchema(&part.schema));
  for (int i = 0; i < footer->num_row_groups(); ++i)
    part.group_rows.push_back(footer->RowGroup(i)->num_rows());
  return part;
}

}  // namespace genpin
