#include "commands/input/items.h"

#include <algorithm>
#include <array>
#include <optional>

#include "absl/strings/str_format.h"
#include "base/finite.h"
#include "base/status.h"
#include "commands/input/ids.h"
#include "commands/input/item_columns.h"
#include "commands/input/table_files.h"
#include "search/format/limits.h"
#include "search/math/kernels.h"

namespace genpin {
namespace {

// The ids or the vectors, of which only the shape has been read. One of the two formats is set.
struct ItemColumn {
  Path path;
  std::optional<NpyFile> npy;
  std::optional<Table> table;
  size_t dim = 1;

  size_t rows() const { return npy ? npy->header().rows : table->rows(); }
  std::string Name() const {
    if (npy) return path.string();
    const size_t parts = table->part_rows().size();
    return absl::StrCat("column ", table->columns()[0], " of ", path.string(),
                        parts > 1 ? absl::StrCat(" (", parts, " parts)") : "");
  }
};

absl::StatusOr<ItemColumn> OpenIds(const Path& path, const std::string& name) {
  ItemColumn ids{path};
  if (IsTable(path)) {
    ASSIGN_OR_RETURN(ids.table, OpenTableIds(path, name));
    return ids;
  }
  ASSIGN_OR_RETURN(ids.npy, NpyFile::Open(path));
  const NpyHeader& header = ids.npy->header();
  if (header.kind == 'f' || header.columns != 1) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "%s holds %s of shape [%d, %d], which are not ids; save one integer for each item, never through "
        "floats",
        path.string(), header.kind == 'f' ? "floats" : "integers", header.rows, header.columns));
  }
  return ids;
}

absl::StatusOr<ItemColumn> OpenVectors(const Path& path, const std::string& name) {
  ItemColumn vectors{path};
  if (IsTable(path)) {
    ASSIGN_OR_RETURN(vectors.table, OpenTableVectors(path, name));
    ASSIGN_OR_RETURN(vectors.dim, FirstVectorLength(*vectors.table));
    return vectors;
  }
  ASSIGN_OR_RETURN(vectors.npy, NpyFile::Open(path));
  if (vectors.npy->header().kind != 'f') {
    return absl::InvalidArgumentError(absl::StrCat(
        path.string(), " holds integers, which are not vectors; save floats of shape [items, dim]"));
  }
  vectors.dim = vectors.npy->header().columns;
  return vectors;
}

absl::Status CheckLimits(const ItemColumn& vectors) {
  if (vectors.dim <= kMaxDim && vectors.rows() <= kMaxItems) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("%s has %d items of %d dimensions, and the limits are %d items and %d dimensions; "
                      "export fewer, with one row for each item",
                      vectors.Name(), vectors.rows(), vectors.dim, kMaxItems, kMaxDim));
}

// Ids and vectors are paired by their row numbers.
absl::Status CheckPairing(const ItemColumn& vectors, const ItemColumn& ids) {
  if (vectors.rows() != ids.rows()) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "%s has %d vectors but %s has %d ids, so row %d has no %s; export both from the same table",
        vectors.path.string(), vectors.rows(), ids.path.string(), ids.rows(),
        std::min(vectors.rows(), ids.rows()), vectors.rows() > ids.rows() ? "id" : "vector"));
  }
  if (vectors.table && ids.table && vectors.table->part_rows() == ids.table->part_rows() &&
      vectors.table->PartsByNumber() == ids.table->PartsByNumber()) {
    return absl::OkStatus();
  }
  for (const ItemColumn* column : {&vectors, &ids}) {
    if (!column->table || std::ranges::is_sorted(column->table->PartsByNumber())) continue;
    return absl::InvalidArgumentError(absl::StrCat(
        column->path.string(),
        " has parts that readers put in different orders, such as 10 before or after 2, so its rows cannot "
        "be paired with another file's; keep ids and vectors in one table, or pad the numbers with zeros"));
  }
  return absl::OkStatus();
}

absl::StatusOr<ItemIds> ReadIds(const ItemColumn& column) {
  if (column.table) return ReadTableIds(*column.table);
  ItemIds ids{std::vector<int64_t>(column.rows())};
  RETURN_IF_ERROR(column.npy->Read(0, column.rows(), ids.values.data()));
  if (column.npy->header().kind == 'u') {
    ids.wrapped = std::ranges::count_if(ids.values, [](int64_t id) { return id < 0; });
  }
  return ids;
}

absl::Status CheckDistinct(const Path& path, const std::vector<int64_t>& ids) {
  std::vector<int64_t> sorted = ids;
  std::ranges::sort(sorted);
  const auto twice = std::ranges::adjacent_find(sorted);
  if (twice == sorted.end()) return absl::OkStatus();
  const auto first = std::ranges::find(ids, *twice);
  const auto second = std::find(first + 1, ids.end(), *twice);
  return absl::InvalidArgumentError(
      absl::StrFormat("%s: row %d is a duplicate of row %d, with id %d; keep one row for each item",
                      path.string(), second - ids.begin(), first - ids.begin(), *twice));
}

std::vector<std::string> ColumnsThatMayBeIds(const ItemColumn& vectors) {
  std::vector<std::string> names;
  const auto note = [&](const arrow::Schema& schema) {
    names = PossibleIdColumns(schema);
    return vectors.table->columns();
  };
  Table::Open(vectors.path, note).IgnoreError();  // it has been opened so before
  return names;
}

// The vectors' table may say which item each row is. A column that is not named for the items says so only if
// it has the same ids.
absl::Status CheckOwnIds(const ItemColumn& vectors, const std::string& name, const ItemColumn& given,
                         const std::vector<int64_t>& ids) {
  const absl::StatusOr<ItemColumn> column = OpenIds(vectors.path, name);
  if (!column.ok()) return absl::OkStatus();
  absl::StatusOr<ItemIds> own = ReadIds(*column);
  if (!own.ok() || own->values.size() != ids.size()) return absl::OkStatus();
  const auto [mine, other] = std::ranges::mismatch(own->values, ids);
  if (other == ids.end()) return absl::OkStatus();
  const absl::Status differs = absl::InvalidArgumentError(
      absl::StrFormat("row %d has the id %d in %s, but %d in %s; leave out --ids, or drop that column if it "
                      "is not the items' id",
                      other - ids.begin(), *mine, column->Name(), *other, given.Name()));
  if (NamesItems(column->table->columns()[0])) return differs;
  std::vector<int64_t> sorted = ids;
  std::ranges::sort(sorted);
  std::ranges::sort(own->values);
  return sorted == own->values ? differs : absl::OkStatus();
}

absl::StatusOr<std::unique_ptr<FileItems>> ReadItems(const ItemFiles& files, const Path& id_path,
                                                     const Path& spill) {
  ASSIGN_OR_RETURN(const ItemColumn id_column, OpenIds(id_path, files.id_column));
  ASSIGN_OR_RETURN(ItemColumn vectors, OpenVectors(files.vectors, files.vector_column));
  RETURN_IF_ERROR(CheckLimits(vectors));
  RETURN_IF_ERROR(CheckPairing(vectors, id_column));
  ASSIGN_OR_RETURN(ItemIds ids, ReadIds(id_column));
  RETURN_IF_ERROR(CheckDistinct(id_column.path, ids.values));
  if (vectors.table && vectors.path != id_column.path) {
    for (const std::string& name : ColumnsThatMayBeIds(vectors))
      RETURN_IF_ERROR(CheckOwnIds(vectors, name, id_column, ids.values));
  }
  std::string origin = absl::StrCat("ids from ", id_column.Name(), ", and vectors from ", vectors.Name());
  if (vectors.table) {
    ASSIGN_OR_RETURN(vectors.npy, SpillTableVectors(*vectors.table, vectors.dim, spill));
  }
  ASSIGN_OR_RETURN(const FileStamp stamp, StampOf(vectors.npy->file()));
  return std::make_unique<FileItems>(files.vectors, std::move(origin), *std::move(vectors.npy), stamp,
                                     std::move(ids));
}

}  // namespace

absl::StatusOr<std::unique_ptr<FileItems>> FileItems::Open(const ItemFiles& files, const Path& spill) {
  if (files.ids.empty() && !IsTable(files.vectors)) {
    return absl::InvalidArgumentError(absl::StrCat(
        files.vectors.string(), " is not Parquet or Feather, so give the items' ids with --ids"));
  }
  const std::array paths = {files.ids.empty() ? files.vectors : files.ids, files.vectors};
  std::unique_ptr<FileItems> items;
  RETURN_IF_ERROR(ReadUnchanged(paths, [&] {
    ASSIGN_OR_RETURN(items, ReadItems(files, paths[0], spill));
    return absl::OkStatus();
  }));
  return items;
}

absl::StatusOr<std::vector<int64_t>> ReadIntegers(const Path& path, const std::string& column) {
  ASSIGN_OR_RETURN(const ItemColumn opened, OpenIds(path, column));
  ASSIGN_OR_RETURN(ItemIds integers, ReadIds(opened));
  return std::move(integers.values);
}

absl::Status FileItems::Read(size_t first, size_t count, float* out) const {
  const absl::Status read = vectors_.Read(first, count, out);
  ASSIGN_OR_RETURN(const FileStamp stamp, StampOf(vectors_.file()));
  if (stamp != stamp_) return Changed();
  RETURN_IF_ERROR(read);
  for (size_t row = first; row < first + count; ++row, out += dim()) {
    // The first test is the quicker, and fails for large values too.
    if (std::isfinite(Dot(out, out, dim())) || AllFinite({out, dim()})) continue;
    return absl::InvalidArgumentError(absl::StrFormat(
        "%s: row %d (id %d) has a value that is NaN or infinite in float32; fix or drop the row",
        name_.string(), row, ids_.values[row]));
  }
  return absl::OkStatus();
}

}  // namespace genpin
