#include "commands/input/parquet_items.h"

#include <arrow/array.h>
#include <arrow/type.h>
#include <arrow/type_traits.h>
#include <fcntl.h>

#include <atomic>

#include "absl/strings/numbers.h"
#include "absl/strings/str_format.h"
#include "base/status.h"
#include "commands/input/float16.h"
#include "commands/input/parquet_column.h"

namespace genpin {
namespace {

absl::Status BadRow(size_t row, std::string_view problem) {
  return absl::InvalidArgumentError(absl::StrFormat("row %d %s", row, problem));
}

// Calls `use` with the array as its own class, if that is one of `Arrays`.
template <typename... Arrays, typename Use>
absl::Status As(const arrow::Array& array, Use use) {
  absl::Status status = absl::InvalidArgumentError("a column's type changed while it was read");
  (void)((array.type_id() == Arrays::TypeClass::type_id &&
          (status = use(static_cast<const Arrays&>(array)), true)) ||
         ...);
  return status;
}

bool HoldsIds(const arrow::DataType& type) {
  return arrow::is_integer(type.id()) || arrow::is_string(type.id());
}

template <typename Array>
absl::Status CopyIds(const Array& array, size_t first, int64_t* out) {
  for (int64_t i = 0; i < array.length(); ++i) {
    if (array.IsNull(i)) return BadRow(first + i, "has no id; drop the row");
    if constexpr (std::is_integral_v<decltype(array.Value(i))>) {
      out[i] = static_cast<int64_t>(array.Value(i));  // NOLINT(bugprone-signed-char-misuse)
    } else if (!absl::SimpleAtoi(array.Value(i), &out[i])) {
      return BadRow(first + i, "has an id that is not a signed 64-bit integer; number the items");
    }
  }
  return absl::OkStatus();
}

// Spark ML's vector type is a struct of type (1 if dense), size, indices and values.
bool IsSparkVector(const arrow::DataType& type) {
  return type.id() == arrow::Type::STRUCT && type.num_fields() == 4 && type.field(0)->name() == "type" &&
         type.field(0)->type()->id() == arrow::Type::INT8 && type.field(3)->name() == "values";
}

bool HoldsVectors(const arrow::DataType& type) {
  const arrow::DataType& list = IsSparkVector(type) ? *type.field(3)->type() : type;
  return arrow::is_list(list.id()) && arrow::is_floating(list.field(0)->type()->id());
}

// Calls `use` with the batch's array of lists.
template <typename Use>
absl::Status AsLists(const arrow::Array& array, size_t first, Use use) {
  const arrow::Array* lists = &array;
  if (IsSparkVector(*array.type())) {
    const auto& fields = static_cast<const arrow::StructArray&>(array);
    const auto& dense = static_cast<const arrow::Int8Array&>(*fields.field(0));
    for (int64_t i = 0; i < array.length(); ++i) {
      if (array.IsNull(i) || dense.Value(i) != 1)
        return BadRow(first + i, "has no dense vector; use vector_to_array");
    }
    lists = fields.field(3).get();
  }
  return As<arrow::ListArray, arrow::LargeListArray, arrow::FixedSizeListArray>(*lists, use);
}

template <typename Lists, typename Values>
absl::Status CopyVectors(const Lists& lists, const Values& values, size_t first, size_t dim, float* out) {
  using Stored =
      std::conditional_t<std::is_same_v<Values, arrow::HalfFloatArray>, Float16, typename Values::value_type>;
  for (int64_t i = 0; i < lists.length(); ++i) {
    if (lists.IsNull(i)) return BadRow(first + i, "has no vector; drop the row");
    if (std::cmp_not_equal(lists.value_length(i), dim)) {
      return BadRow(first + i,
                    absl::StrFormat("has %d values, but row 0 has %d; export vectors of one length",
                                    lists.value_length(i), dim));
    }
    for (int64_t at = lists.value_offset(i), end = at + dim; at < end; ++at) {
      if (values.IsNull(at)) return BadRow(first + i, "has a null or NaN value; fix or drop the row");
      *out++ = static_cast<float>(Stored{values.Value(at)});
    }
  }
  return absl::OkStatus();
}

absl::Status DecodeVectors(const arrow::Array& array, size_t first, size_t dim, float* out) {
  return AsLists(array, first, [&](const auto& lists) {
    return As<arrow::HalfFloatArray, arrow::FloatArray, arrow::DoubleArray>(
        *lists.values(), [&](const auto& values) { return CopyVectors(lists, values, first, dim, out); });
  });
}

absl::StatusOr<size_t> FirstVectorLength(const ParquetColumn& column) {
  size_t dim = 0;
  RETURN_IF_ERROR(column.VisitFirstBatch([&](size_t, const arrow::Array& array) {
    return AsLists(array, 0, [&](const auto& lists) {
      dim = lists.IsNull(0) ? 0 : lists.value_length(0);
      return dim > 0 ? absl::OkStatus() : BadRow(0, "has no vector; drop the row");
    });
  }));
  return dim;
}

}  // namespace

bool IsParquet(const Path& path) {
  std::error_code ignored;
  if (std::filesystem::is_directory(path, ignored)) return true;
  const absl::StatusOr<File> file = File::Open(path, O_RDONLY);
  std::string magic(4, '\0');
  return file.ok() && file->Read(0, magic.data(), magic.size()).ok() && magic == "PAR1";
}

absl::StatusOr<ItemIds> ReadParquetIds(const Path& path, const std::string& column) {
  const ColumnRole role{"--id-column", "integers", HoldsIds, {"item_id", "item_ids", "id"}};
  ASSIGN_OR_RETURN(const ParquetColumn source, ParquetColumn::Open(path, column, role));
  std::vector<int64_t> ids(source.rows());
  std::atomic<bool> were_unsigned = false;
  RETURN_IF_ERROR(source.VisitAll([&](size_t first, const arrow::Array& array) {
    if (array.type_id() == arrow::Type::UINT64) were_unsigned = true;
    return As<arrow::Int64Array, arrow::Int32Array, arrow::Int16Array, arrow::Int8Array, arrow::UInt64Array,
              arrow::UInt32Array, arrow::UInt16Array, arrow::UInt8Array, arrow::StringArray,
              arrow::LargeStringArray>(array,
                                       [&](const auto& typed) { return CopyIds(typed, first, &ids[first]); });
  }));
  return ItemIds{std::move(ids), were_unsigned};
}

absl::StatusOr<NpyFile> SpillParquetVectors(const Path& path, const std::string& column, const Path& spill) {
  const ColumnRole role{"--vector-column", "lists of floats", HoldsVectors, {}};
  ASSIGN_OR_RETURN(const ParquetColumn source, ParquetColumn::Open(path, column, role));
  ASSIGN_OR_RETURN(const size_t dim, FirstVectorLength(source));
  ASSIGN_OR_RETURN(File file, File::Open(spill, O_RDWR | O_CREAT | O_TRUNC));
  RETURN_IF_ERROR(source.VisitAll([&](size_t first, const arrow::Array& array) {
    std::vector<float> rows(array.length() * dim);
    RETURN_IF_ERROR(DecodeVectors(array, first, dim, rows.data()));
    return file.Write(first * dim * sizeof(float), rows.data(), rows.size() * sizeof(float));
  }));
  return NpyFile(std::move(file),
                 {.kind = 'f', .value_bytes = sizeof(float), .rows = source.rows(), .columns = dim});
}

}  // namespace genpin
