#include "commands/input/table_items.h"

#include <arrow/array.h>
#include <arrow/compute/cast.h>
#include <arrow/record_batch.h>
#include <arrow/type.h>
#include <arrow/type_traits.h>
#include <arrow/util/decimal.h>
#include <fcntl.h>
#include <parquet/exception.h>

#include <atomic>
#include <cmath>
#include <limits>

#include "absl/strings/match.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/status.h"
#include "commands/input/float16.h"
#include "commands/input/ids.h"
#include "commands/input/item_columns.h"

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

// Leaves one class of array for each kind of id. Throws, which the table reports.
std::shared_ptr<arrow::Array> Widen(const std::shared_ptr<arrow::Array>& array) {
  const arrow::DataType& type = *array->type();
  const auto cast = [&](const std::shared_ptr<arrow::DataType>& to) {
    PARQUET_ASSIGN_OR_THROW(auto result, arrow::compute::Cast(*array, to));
    return result;
  };
  if (type.id() == arrow::Type::DICTIONARY) return Widen(WithoutDictionary(array));
  if (arrow::is_decimal(type.id())) {
    return cast(arrow::decimal256(arrow::Decimal256Type::kMaxPrecision,
                                  static_cast<const arrow::DecimalType&>(type).scale()));
  }
  if (arrow::is_floating(type.id()) || type.id() == arrow::Type::UINT64) return array;
  return cast(arrow::is_integer(type.id()) ? arrow::int64() : arrow::large_utf8());
}

absl::StatusOr<Id> IdAt(const arrow::Int64Array& ids, int64_t i) { return Id{ids.Value(i)}; }

absl::StatusOr<Id> IdAt(const arrow::UInt64Array& ids, int64_t i) {
  return Id{static_cast<int64_t>(ids.Value(i)), ids.Value(i) > INT64_MAX};
}

absl::StatusOr<Id> IdAt(const arrow::LargeStringArray& ids, int64_t i) { return ParseId(ids.Value(i)); }

absl::StatusOr<Id> IdAt(const arrow::Decimal256Array& ids, int64_t i) {
  const int scale = static_cast<const arrow::DecimalType&>(*ids.type()).scale();
  const arrow::Result<arrow::Decimal256> whole = arrow::Decimal256(ids.Value(i)).Rescale(scale, 0);
  if (whole.ok()) return ParseId(whole->ToIntegerString());
  return absl::InvalidArgumentError(absl::StrCat("the id ", ids.FormatValue(i), " is not a whole number"));
}

// From 2^digits on, a float cannot hold every integer, so it may have been another id.
template <typename Floats>
  requires std::is_floating_point_v<typename Floats::value_type>
absl::StatusOr<Id> IdAt(const Floats& ids, int64_t i) {
  constexpr int kDigits = std::numeric_limits<typename Floats::value_type>::digits;
  const double id = ids.Value(i);
  if (id == std::trunc(id) && std::abs(id) < std::ldexp(1, kDigits)) return Id{static_cast<int64_t>(id)};
  return absl::InvalidArgumentError(absl::StrFormat(
      "the id %.17g is a float, and not a whole number under 2^%d, so it may have lost digits; keep ids as "
      "integers from their source on",
      id, kDigits));
}

template <typename Array>
absl::Status CopyIds(const Array& array, size_t first, int64_t* out, std::atomic<size_t>& wrapped) {
  size_t wrapped_here = 0;
  for (int64_t i = 0; i < array.length(); ++i) {
    if (array.IsNull(i)) return BadRow(first + i, "has no id; drop the row");
    const absl::StatusOr<Id> id = IdAt(array, i);
    if (!id.ok()) return Annotate(id.status(), absl::StrCat("row ", first + i));
    out[i] = id->value;
    wrapped_here += id->wrapped ? 1 : 0;
  }
  wrapped += wrapped_here;
  return absl::OkStatus();
}

absl::Status DecodeIds(const std::shared_ptr<arrow::Array>& array, size_t first, int64_t* out,
                       std::atomic<size_t>& wrapped) {
  return As<arrow::Int64Array, arrow::UInt64Array, arrow::LargeStringArray, arrow::Decimal256Array,
            arrow::FloatArray, arrow::DoubleArray>(
      *Widen(array), [&](const auto& typed) { return CopyIds(typed, first, out, wrapped); });
}

// Calls `use` with the batch's array of lists.
template <typename Use>
absl::Status AsLists(const arrow::Array& array, size_t first, Use use) {
  const arrow::Array* lists = &StorageOf(array);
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

absl::StatusOr<Table> OpenColumn(const Path& path, const std::string& wanted,
                                 decltype(ChooseIdColumn) choose) {
  return Table::Open(path, [&](const arrow::Schema& schema) -> absl::StatusOr<std::vector<std::string>> {
    ASSIGN_OR_RETURN(std::string name, choose(schema, wanted));
    return std::vector{std::move(name)};
  });
}

// Titles and scores have types that ids can have too, so the first row decides.
absl::Status CheckNoRival(const Path& path) {
  std::vector<std::string> possible;
  ASSIGN_OR_RETURN(const Table table, Table::Open(path, [&](const arrow::Schema& schema) {
                     if (possible.empty()) possible = PossibleIdColumns(schema);
                     return possible;
                   }));
  return table.VisitFirstRow([](size_t, const arrow::RecordBatch& batch) {
    std::vector<std::string> rivals;
    for (int i = 0; i < batch.num_columns(); ++i) {
      std::atomic<size_t> wrapped = 0;
      if (int64_t id = 0; DecodeIds(batch.column(i), 0, &id, wrapped).ok())
        rivals.push_back(batch.column_name(i));
    }
    if (rivals.size() <= 1) return absl::OkStatus();
    return absl::InvalidArgumentError(absl::StrCat("cannot tell the ids among the columns ",
                                                   absl::StrJoin(rivals, ", "),
                                                   "; name theirs with --id-column"));
  });
}

}  // namespace

absl::StatusOr<std::string> FindTagColumn(const Path& path) {
  std::string found;
  const auto look = [&](const arrow::Schema& schema) {
    for (const std::string& name : schema.field_names()) {
      if (absl::EqualsIgnoreCase(name, kTagColumn)) found = name;
    }
    return std::vector<std::string>();
  };
  RETURN_IF_ERROR(Table::Open(path, look).status());
  return found;
}

absl::StatusOr<Table> OpenTableIds(const Path& path, const std::string& column) {
  ASSIGN_OR_RETURN(Table table, OpenColumn(path, column, ChooseIdColumn));
  if (column.empty() && !NamesItems(table.columns()[0])) RETURN_IF_ERROR(CheckNoRival(path));
  return table;
}

absl::StatusOr<ItemIds> ReadTableIds(const Table& table) {
  std::vector<int64_t> ids(table.rows());
  std::atomic<size_t> wrapped = 0;
  RETURN_IF_ERROR(table.VisitAll([&](size_t first, const arrow::RecordBatch& batch) {
    return DecodeIds(batch.column(0), first, &ids[first], wrapped);
  }));
  return ItemIds{std::move(ids), wrapped};
}

absl::StatusOr<Table> OpenTableVectors(const Path& path, const std::string& column) {
  return OpenColumn(path, column, ChooseVectorColumn);
}

absl::StatusOr<size_t> FirstVectorLength(const Table& table) {
  size_t dim = 0;
  RETURN_IF_ERROR(table.VisitFirstRow([&](size_t, const arrow::RecordBatch& batch) {
    return AsLists(*batch.column(0), 0, [&](const auto& lists) {
      dim = lists.IsNull(0) ? 0 : lists.value_length(0);
      return dim > 0 ? absl::OkStatus() : BadRow(0, "has no vector; drop the row");
    });
  }));
  return dim;
}

absl::StatusOr<NpyFile> SpillTableVectors(const Table& table, size_t dim, const Path& spill) {
  ASSIGN_OR_RETURN(File file, File::Open(spill, O_RDWR | O_CREAT | O_TRUNC));
  RETURN_IF_ERROR(table.VisitAll([&](size_t first, const arrow::RecordBatch& batch) {
    std::vector<float> rows(batch.num_rows() * dim);
    RETURN_IF_ERROR(DecodeVectors(*batch.column(0), first, dim, rows.data()));
    return file.Write(first * dim * sizeof(float), rows.data(), rows.size() * sizeof(float));
  }));
  return NpyFile(std::move(file),
                 {.kind = 'f', .value_bytes = sizeof(float), .rows = table.rows(), .columns = dim});
}

}  // namespace genpin
