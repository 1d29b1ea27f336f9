#include "commands/input/table.h"

#include <arrow/array.h>
#include <arrow/compute/api_vector.h>
#include <arrow/compute/cast.h>
#include <arrow/extension_type.h>
#include <arrow/record_batch.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/exception.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <numeric>

#include "absl/algorithm/container.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/parallel_try.h"
#include "base/status.h"
#include "commands/input/table_files.h"

namespace genpin {
namespace {

absl::Status Unreadable(const Path& file, const std::exception& error) {
  return absl::DataLossError(absl::StrCat("cannot read it as ", IsFeather(file) ? "Feather" : "Parquet", ": ",
                                          error.what(), "; write or copy it again"));
}

absl::StatusOr<TablePart> OpenPart(const Path& file) try {
  return IsFeather(file) ? OpenFeatherPart(file) : OpenParquetPart(file);
} catch (const std::exception& error) {
  return Annotate(Unreadable(file, error), file.string());
}

size_t RowsOf(const TablePart& part) { return std::reduce(part.group_rows.begin(), part.group_rows.end()); }

// Empty if there is none.
std::string UnknownExtension(const arrow::Field& field) {
  static constexpr auto kKnown = std::to_array<std::string_view>(
      {"", "arrow.bool8", "arrow.json", "arrow.fixed_shape_tensor", "google:sqlType:datetime"});
  const auto* registered = dynamic_cast<const arrow::ExtensionType*>(field.type().get());
  std::string name = registered != nullptr ? registered->extension_name()
                     : field.HasMetadata() ? field.metadata()->Get("ARROW:extension:name").ValueOr("")
                                           : "";
  if (!absl::c_linear_search(kKnown, name)) return name;
  for (const auto& member : StorageOf(*field.type()).fields()) {
    if (name = UnknownExtension(*member); !name.empty()) return name;
  }
  return "";
}

}  // namespace

absl::StatusOr<Table> Table::Open(const Path& path, Choose choose) {
  Table table;
  ASSIGN_OR_RETURN(const std::vector<Path> parts, ListParts(path));
  for (const Path& file : parts) {
    ASSIGN_OR_RETURN(const TablePart part, OpenPart(file));
    RETURN_IF_ERROR(Annotate(table.AddPart(file, part, choose), file.string()));
  }
  if (table.rows_ == 0) {
    return absl::InvalidArgumentError(
        absl::StrCat(path.string(), " holds no Parquet rows; export at least one"));
  }
  RETURN_IF_ERROR(table.CheckSummary(path / "_metadata"));
  return table;
}

absl::StatusOr<Table> Table::Of(const Path& file, const std::shared_ptr<arrow::RecordBatch>& rows,
                                Choose choose) {
  if (rows->num_rows() == 0)
    return absl::InvalidArgumentError(absl::StrCat(file.string(), " holds no rows below a header"));
  const TablePart part{rows->schema(), {static_cast<size_t>(rows->num_rows())}, [rows](const auto&...) {
                         return [rows] { return rows; };
                       }};
  Table table;
  RETURN_IF_ERROR(Annotate(table.AddPart(file, part, choose), file.string()));
  return table;
}

Table Table::Only(const std::string& column) const {
  Table table = *this;
  table.columns_ = {column};
  return table;
}

absl::Status Table::AddPart(const Path& file, const TablePart& part, Choose choose) {
  const size_t rows = RowsOf(part);
  if (rows == 0) return absl::OkStatus();
  std::shared_ptr<arrow::Schema> schema = part.schema;
  std::optional<RangeIndex> index = RangeIndex::Of(*schema);
  if (index && !index->Fits(rows)) index.reset();
  if (index) schema = schema->AddField(0, arrow::field(index->name, arrow::int64())).ValueOrDie();
  ASSIGN_OR_RETURN(std::vector<std::string> columns, choose(*schema));
  if (!groups_.empty() && columns != columns_) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "it would be read from %s, but %s from %s; export all parts with the same columns",
        absl::StrJoin(columns, ", "), groups_[0].source->file.string(), absl::StrJoin(columns_, ", ")));
  }
  columns_ = std::move(columns);
  part_files_.push_back(file);
  part_rows_.push_back(rows);
  const auto source = std::make_shared<const Source>(Source{file, part, index, rows_});
  for (int i = 0; i < std::ssize(part.group_rows); ++i) {
    if (part.group_rows[i] > 0) groups_.push_back({source, i, rows_, part.group_rows[i]});
    rows_ += part.group_rows[i];
  }
  return absl::OkStatus();
}

// Some writers put all the parts' footers into one more file, and some readers go by that.
absl::Status Table::CheckSummary(const Path& file) const {
  if (!IsTable(file)) return absl::OkStatus();
  ASSIGN_OR_RETURN(const TablePart summary, OpenPart(file));
  const size_t rows = RowsOf(summary);
  if (rows == 0 || rows == rows_) return absl::OkStatus();
  return absl::DataLossError(
      absl::StrFormat("%s: it counts %d rows, but the parts hold %d; copy the export again, or remove this "
                      "file if it is stale",
                      file.string(), rows, rows_));
}

std::vector<size_t> Table::PartsByNumber() const {
  const std::vector<Path>& files = part_files_;
  std::vector<size_t> places(files.size());
  std::iota(places.begin(), places.end(), 0);
  std::ranges::sort(places,
                    [&](size_t a, size_t b) { return strverscmp(files[a].c_str(), files[b].c_str()) < 0; });
  return places;
}

absl::Status Table::VisitGroup(const Group& group, size_t rows, Visit visit) const try {
  const auto& [file, part, index, first_row] = *group.source;
  const TablePart::NextBatch next = part.read(group.number, columns_, rows);
  for (size_t done = 0; done < rows;) {
    std::shared_ptr<arrow::RecordBatch> batch = next();
    if (!batch || done + batch->num_rows() > group.rows) {
      throw parquet::ParquetException("a row group's size is not the one in the footer");
    }
    if (batch->num_rows() == 0) continue;
    std::vector<int> chosen;
    for (int i = 0; i < batch->num_columns(); ++i) {
      if (absl::c_linear_search(columns_, batch->column_name(i))) chosen.push_back(i);
    }
    PARQUET_ASSIGN_OR_THROW(batch, batch->SelectColumns(chosen));
    PARQUET_THROW_NOT_OK(batch->ValidateFull());
    batch = batch->Slice(0, static_cast<int64_t>(rows - done));
    const size_t first = group.first_row + done;
    if (index && absl::c_linear_search(columns_, index->name)) {
      PARQUET_ASSIGN_OR_THROW(
          batch, batch->AddColumn(0, index->name, index->Values(first - first_row, batch->num_rows())));
    }
    RETURN_IF_ERROR(visit(first, *batch));
    done += batch->num_rows();
  }
  return absl::OkStatus();
} catch (const std::exception& error) {
  return Unreadable(group.source->file, error);
}

absl::Status Table::VisitFirstRow(Visit visit) const {
  return Annotate(VisitGroup(groups_[0], 1, visit), groups_[0].source->file.string());
}

absl::Status Table::VisitAll(Visit visit) const {
  return ParallelTry(groups_.size(), [&](size_t i) {
    return Annotate(VisitGroup(groups_[i], groups_[i].rows, visit), groups_[i].source->file.string());
  });
}

absl::Status CheckMeaningIsKnown(const arrow::Field& column) {
  const std::string name = UnknownExtension(column);
  if (name.empty()) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("column %s has the extension type %s, whose meaning genpin does not know; convert it "
                      "to a plain type, as "
                      "pandas does with to_timestamp() or astype(str), or drop it",
                      column.name(), name));
}

bool IsJson(const arrow::DataType& type) {
  const auto* extension = dynamic_cast<const arrow::ExtensionType*>(&type);
  return extension != nullptr && extension->extension_name() == "arrow.json";
}

std::shared_ptr<arrow::Array> WithoutDictionary(const std::shared_ptr<arrow::Array>& array) {
  if (array->type_id() != arrow::Type::DICTIONARY) return array;
  const auto& coded = static_cast<const arrow::DictionaryArray&>(*array);
  std::shared_ptr<arrow::Array> values = coded.dictionary();
  // Polars writes views, from which Arrow cannot take.
  if (values->type_id() == arrow::Type::STRING_VIEW) {
    PARQUET_ASSIGN_OR_THROW(values, arrow::compute::Cast(*values, arrow::large_utf8()));
  }
  PARQUET_ASSIGN_OR_THROW(values, arrow::compute::Take(*values, *coded.indices()));
  return values;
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
