#include "commands/input/items.h"

#include <algorithm>

#include "absl/strings/str_format.h"
#include "base/finite.h"
#include "base/status.h"

namespace genpin {
namespace {

absl::StatusOr<ItemIds> ReadNpyIds(const Path& path) {
  ASSIGN_OR_RETURN(const NpyFile file, NpyFile::Open(path));
  const NpyHeader& header = file.header();
  if (header.kind == 'f' || header.columns != 1) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "%s holds %s of shape [%d, %d], which are not ids; save one integer for each item, never through "
        "floats",
        path.string(), header.kind == 'f' ? "floats" : "integers", header.rows, header.columns));
  }
  ItemIds ids{std::vector<int64_t>(header.rows), header.kind == 'u'};
  RETURN_IF_ERROR(file.Read(0, header.rows, ids.values.data()));
  return ids;
}

absl::StatusOr<NpyFile> OpenNpyVectors(const Path& path) {
  ASSIGN_OR_RETURN(NpyFile file, NpyFile::Open(path));
  if (file.header().kind != 'f') {
    return absl::InvalidArgumentError(absl::StrCat(
        path.string(), " holds integers, which are not vectors; save floats of shape [items, dim]"));
  }
  return file;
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

}  // namespace

absl::StatusOr<std::unique_ptr<FileItems>> FileItems::Open(const ItemFiles& files, const Path& spill) {
  const bool parquet = IsParquet(files.vectors);
  if (files.ids.empty() && !parquet) {
    return absl::InvalidArgumentError(
        absl::StrCat(files.vectors.string(), " is not Parquet, so give the items' ids with --ids"));
  }
  const Path& id_file = files.ids.empty() ? files.vectors : files.ids;
  ASSIGN_OR_RETURN(ItemIds ids,
                   IsParquet(id_file) ? ReadParquetIds(id_file, files.id_column) : ReadNpyIds(id_file));
  RETURN_IF_ERROR(CheckDistinct(id_file, ids.values));
  ASSIGN_OR_RETURN(NpyFile vectors, parquet ? SpillParquetVectors(files.vectors, files.vector_column, spill)
                                            : OpenNpyVectors(files.vectors));
  if (const size_t rows = vectors.header().rows; rows != ids.values.size()) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "%s has %d vectors but %s has %d ids, so row %d has no %s; export both from the same table",
        files.vectors.string(), rows, id_file.string(), ids.values.size(), std::min(rows, ids.values.size()),
        rows > ids.values.size() ? "id" : "vector"));
  }
  return std::make_unique<FileItems>(files.vectors, std::move(vectors), std::move(ids));
}

absl::Status FileItems::Read(size_t first, size_t count, float* out) const {
  RETURN_IF_ERROR(vectors_.Read(first, count, out));
  for (size_t row = first; row < first + count; ++row, out += dim()) {
    if (AllFinite({out, dim()})) continue;
    return absl::InvalidArgumentError(absl::StrFormat(
        "%s: row %d (id %d) has a value that is NaN or infinite in float32; fix or drop the row",
        name_.string(), row, ids_.values[row]));
  }
  return absl::OkStatus();
}

size_t FileItems::wrapped_ids() const {
  return ids_.were_unsigned ? std::ranges::count_if(ids_.values, [](int64_t id) { return id < 0; }) : 0;
}

}  // namespace genpin
