#include "commands/input/parquet_column.h"

#include <arrow/array.h>
#include <arrow/record_batch.h>
#include <arrow/type.h>
#include <parquet/arrow/reader.h>
#include <parquet/exception.h>
#include <parquet/file_reader.h>
#include <parquet/metadata.h>

#include <algorithm>

#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/parallel_try.h"
#include "base/status.h"

namespace genpin {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kBatchRows = 4096;

absl::Status Unreadable(const std::exception& error) {
  return absl::DataLossError(
      absl::StrCat("cannot read it as Parquet: ", error.what(), "; write or copy it again"));
}

// Throws, as Parquet's own code does.
std::unique_ptr<parquet::arrow::FileReader> OpenReader(const Path& file) {
  parquet::ReaderProperties properties;
  properties.enable_buffered_stream();
  properties.set_buffer_size(1 << 20);
  properties.set_page_checksum_verification(true);
  parquet::ArrowReaderProperties streaming;
  streaming.set_pre_buffer(false);
  streaming.set_batch_size(kBatchRows);
  parquet::arrow::FileReaderBuilder builder;
  PARQUET_THROW_NOT_OK(builder.OpenFile(file, /*memory_map=*/false, properties));
  PARQUET_ASSIGN_OR_THROW(auto reader, builder.properties(streaming)->Build());
  return reader;
}

// Leaves out what Spark and Hadoop put beside the data: _SUCCESS, _temporary/, .part-0.crc.
std::vector<Path> DataFiles(const Path& path) {
  if (!fs::is_directory(path)) return {path};
  std::vector<Path> files;
  for (auto entry = fs::recursive_directory_iterator(path); entry != fs::end(entry); ++entry) {
    if (const char first = entry->path().filename().string()[0]; first == '_' || first == '.') {
      entry.disable_recursion_pending();
    } else if (!entry->is_directory()) {
      files.push_back(entry->path());
    }
  }
  std::ranges::sort(files);
  return files;
}

absl::StatusOr<std::string> ChooseColumn(const arrow::Schema& schema, const std::string& name,
                                         const ColumnRole& role) {
  std::vector<std::string> suitable;
  for (const auto& field : schema.fields()) {
    if (role.suits(*field->type())) suitable.push_back(field->name());
  }
  for (const std::string& wanted : name.empty() ? role.usual_names : std::vector{name}) {
    if (std::ranges::count(suitable, wanted) == 1) return wanted;
  }
  // pandas stores its row labels under this name.
  std::erase(suitable, "__index_level_0__");
  if (name.empty() && suitable.size() == 1) return suitable[0];
  const auto describe = [](std::string* out, const auto& field) { out->append(field->ToString()); };
  return absl::InvalidArgumentError(absl::StrFormat(
      "%s among its columns (%s); name a column of %s with %s",
      name.empty() ? "cannot tell which to read" : absl::StrCat("no usable column ", name, " is"),
      absl::StrJoin(schema.fields(), ", ", describe), role.kind, role.flag));
}

std::vector<int> LeavesOf(const parquet::SchemaDescriptor& schema, const std::string& name) {
  std::vector<int> leaves;
  for (int i = 0; i < schema.num_columns(); ++i) {
    if (schema.GetColumnRoot(i)->name() == name) leaves.push_back(i);
  }
  return leaves;
}

}  // namespace

absl::StatusOr<ParquetColumn> ParquetColumn::Open(const Path& path, std::string name,
                                                  const ColumnRole& role) {
  ParquetColumn column;
  column.name_ = std::move(name);
  for (const Path& file : DataFiles(path))
    RETURN_IF_ERROR(Annotate(column.AddFile(file, role), file.string()));
  if (column.rows_ == 0) {
    return absl::InvalidArgumentError(
        absl::StrCat(path.string(), " holds no Parquet rows; export at least one item"));
  }
  return column;
}

absl::Status ParquetColumn::AddFile(const Path& file, const ColumnRole& role) try {
  const auto reader = OpenReader(file);
  std::shared_ptr<arrow::Schema> schema;
  PARQUET_THROW_NOT_OK(reader->GetSchema(&schema));
  const auto metadata = reader->parquet_reader()->metadata();
  // An empty partition's columns may have no type.
  if (metadata->num_rows() == 0) return absl::OkStatus();
  ASSIGN_OR_RETURN(name_, ChooseColumn(*schema, name_, role));
  for (int i = 0; i < metadata->num_row_groups(); ++i) {
    const int64_t rows = metadata->RowGroup(i)->num_rows();
    if (rows < 0 || rows > UINT32_MAX) throw parquet::ParquetException("a row group has an impossible size");
    if (rows > 0) groups_.push_back({file, i, rows_, static_cast<size_t>(rows)});
    rows_ += rows;
  }
  return absl::OkStatus();
} catch (const std::exception& error) {
  return Unreadable(error);
}

absl::Status ParquetColumn::VisitGroup(const Group& group, bool whole, Visit visit) const try {
  const auto reader = OpenReader(group.file);
  const std::vector<int> leaves = LeavesOf(*reader->parquet_reader()->metadata()->schema(), name_);
  PARQUET_ASSIGN_OR_THROW(const auto batches, reader->GetRecordBatchReader({group.number}, leaves));
  for (size_t done = 0; done < group.rows;) {
    PARQUET_ASSIGN_OR_THROW(const auto batch, batches->Next());
    if (!batch || batch->num_rows() == 0 || done + batch->num_rows() > group.rows) {
      throw parquet::ParquetException("a row group's size is not the one in the footer");
    }
    PARQUET_THROW_NOT_OK(batch->ValidateFull());
    RETURN_IF_ERROR(visit(group.first_row + done, *batch->column(0)));
    done = whole ? done + batch->num_rows() : group.rows;
  }
  return absl::OkStatus();
} catch (const std::exception& error) {
  return Unreadable(error);
}

absl::Status ParquetColumn::VisitFirstBatch(Visit visit) const {
  return Annotate(VisitGroup(groups_[0], /*whole=*/false, visit), groups_[0].file.string());
}

absl::Status ParquetColumn::VisitAll(Visit visit) const {
  return ParallelTry(groups_.size(), [&](size_t i) {
    return Annotate(VisitGroup(groups_[i], /*whole=*/true, visit), groups_[i].file.string());
  });
}

}  // namespace genpin
