#include "commands/input/parquet_table.h"

#include <arrow/extension_type.h>
#include <arrow/io/file.h>
#include <arrow/record_batch.h>
#include <parquet/arrow/reader.h>
#include <parquet/exception.h>
#include <parquet/file_reader.h>
#include <parquet/metadata.h>

#include <algorithm>
#include <cstring>
#include <numeric>

#include "absl/algorithm/container.h"
#include "absl/strings/match.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/parallel_try.h"
#include "base/status.h"
#include "commands/input/parquet_parts.h"

namespace genpin {
namespace {

constexpr size_t kBatchRows = 4096;

absl::Status Unreadable(const std::exception& error) {
  return absl::DataLossError(
      absl::StrCat("cannot read it as Parquet: ", error.what(), "; write or copy it again"));
}

// The functions up to the namespace's end throw, as Parquet's own code does.
std::unique_ptr<parquet::arrow::FileReader> OpenReader(const Path& file, size_t batch_rows = kBatchRows) {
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
  PARQUET_THROW_NOT_OK(builder.OpenFile(file, /*memory_map=*/false, properties));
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
  constexpr std::string_view kSeam = "PAR1PAR1";
  PARQUET_ASSIGN_OR_THROW(const auto mapped,
                          arrow::io::MemoryMappedFile::Open(file, arrow::io::FileMode::READ));
  PARQUET_ASSIGN_OR_THROW(int64_t spare, mapped->GetSize());
  for (int i = 0; i < footer.num_row_groups(); ++i) {
    for (int leaf = 0; leaf < footer.num_columns(); ++leaf) {
      spare -= std::clamp<int64_t>(footer.RowGroup(i)->ColumnChunk(leaf)->total_compressed_size(), 0, spare);
    }
  }
  PARQUET_ASSIGN_OR_THROW(const auto start, mapped->ReadAt(0, spare));
  if (absl::StrContains(std::string_view(*start), kSeam)) {
    throw parquet::ParquetException("it is several files joined end to end, which belong in a directory");
  }
}

std::vector<int> LeavesOf(const parquet::SchemaDescriptor& schema, const std::vector<std::string>& names) {
  std::vector<int> leaves;
  for (int i = 0; i < schema.num_columns(); ++i) {
    if (absl::c_linear_search(names, schema.GetColumnRoot(i)->name())) leaves.push_back(i);
  }
  return leaves;
}

}  // namespace

absl::StatusOr<ParquetTable> ParquetTable::Open(const Path& path, Choose choose) {
  ParquetTable table;
  ASSIGN_OR_RETURN(const std::vector<Path> parts, ListParquetParts(path));
  for (const Path& file : parts) RETURN_IF_ERROR(Annotate(table.AddPart(file, choose), file.string()));
  if (table.rows_ == 0) {
    return absl::InvalidArgumentError(
        absl::StrCat(path.string(), " holds no Parquet rows; export at least one"));
  }
  const Path summary = path / "_metadata";
  RETURN_IF_ERROR(Annotate(table.CheckSummary(summary), summary.string()));
  return table;
}

absl::Status ParquetTable::AddPart(const Path& file, Choose choose) try {
  const auto reader = OpenReader(file);
  const auto footer = reader->parquet_reader()->metadata();
  CheckNotJoined(file, *footer);
  CheckRowCounts(*footer);
  // An empty partition's columns may have no type.
  if (footer->num_rows() == 0) return absl::OkStatus();
  std::shared_ptr<arrow::Schema> schema;
  PARQUET_THROW_NOT_OK(reader->GetSchema(&schema));
  ASSIGN_OR_RETURN(std::vector<std::string> columns, choose(*schema));
  if (!groups_.empty() && columns != columns_) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "it would be read from %s, but %s from %s; export all parts with the same columns",
        absl::StrJoin(columns, ", "), groups_[0].file.string(), absl::StrJoin(columns_, ", ")));
  }
  columns_ = std::move(columns);
  part_files_.push_back(file);
  part_rows_.push_back(footer->num_rows());
  for (int i = 0; i < footer->num_row_groups(); ++i) {
    const size_t rows = footer->RowGroup(i)->num_rows();
    if (rows > 0) groups_.push_back({file, i, rows_, rows});
    rows_ += rows;
  }
  return absl::OkStatus();
} catch (const std::exception& error) {
  return Unreadable(error);
}

// Some writers put all the parts' footers into one more file, and some readers go by that.
absl::Status ParquetTable::CheckSummary(const Path& file) const try {
  if (!IsParquet(file)) return absl::OkStatus();
  const int64_t rows = parquet::ParquetFileReader::OpenFile(file)->metadata()->num_rows();
  if (rows == 0 || std::cmp_equal(rows, rows_)) return absl::OkStatus();
  return absl::DataLossError(absl::StrFormat(
      "it counts %d rows, but the parts hold %d; copy the export again, or remove this file if it is stale",
      rows, rows_));
} catch (const std::exception& error) {
  return Unreadable(error);
}

std::vector<size_t> ParquetTable::PartsByNumber() const {
  const std::vector<Path>& files = part_files_;
  std::vector<size_t> places(files.size());
  std::iota(places.begin(), places.end(), 0);
  std::ranges::sort(places,
                    [&](size_t a, size_t b) { return strverscmp(files[a].c_str(), files[b].c_str()) < 0; });
  return places;
}

absl::Status ParquetTable::VisitGroup(const Group& group, size_t rows, Visit visit) const try {
  const auto reader = OpenReader(group.file, std::min(rows, kBatchRows));
  const std::vector<int> leaves = LeavesOf(*reader->parquet_reader()->metadata()->schema(), columns_);
  PARQUET_ASSIGN_OR_THROW(const auto batches, reader->GetRecordBatchReader({group.number}, leaves));
  for (size_t done = 0; done < rows;) {
    PARQUET_ASSIGN_OR_THROW(const auto batch, batches->Next());
    if (!batch || batch->num_rows() == 0 || done + batch->num_rows() > rows) {
      throw parquet::ParquetException("a row group's size is not the one in the footer");
    }
    PARQUET_THROW_NOT_OK(batch->ValidateFull());
    RETURN_IF_ERROR(visit(group.first_row + done, *batch));
    done += batch->num_rows();
  }
  return absl::OkStatus();
} catch (const std::exception& error) {
  return Unreadable(error);
}

absl::Status ParquetTable::VisitFirstRow(Visit visit) const {
  return Annotate(VisitGroup(groups_[0], 1, visit), groups_[0].file.string());
}

absl::Status ParquetTable::VisitAll(Visit visit) const {
  return ParallelTry(groups_.size(), [&](size_t i) {
    return Annotate(VisitGroup(groups_[i], groups_[i].rows, visit), groups_[i].file.string());
  });
}

const arrow::Array& StorageOf(const arrow::Array& array ABSL_ATTRIBUTE_LIFETIME_BOUND) {
  return array.type_id() == arrow::Type::EXTENSION
             ? *static_cast<const arrow::ExtensionArray&>(array).storage()
             : array;
}

const arrow::DataType& StorageOf(const arrow::DataType& type ABSL_ATTRIBUTE_LIFETIME_BOUND) {
  return type.id() == arrow::Type::EXTENSION ? *static_cast<const arrow::ExtensionType&>(type).storage_type()
                                             : type;
}

}  // namespace genpin
