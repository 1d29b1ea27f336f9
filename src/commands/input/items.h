// A catalog in .npy or Parquet files. Messages number its rows from 0.
#pragma once

#include <memory>
#include <string>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "commands/input/file_stamp.h"
#include "commands/input/npy.h"
#include "commands/input/table_items.h"
#include "search/build/build.h"

namespace genpin {

struct ItemFiles {
  Path vectors;
  Path ids;  // may be empty if `vectors` is Parquet
  // For Parquet. Empty means the obvious column.
  std::string vector_column;
  std::string id_column;
};

class FileItems final : public ItemSource {
 public:
  // Refuses duplicate ids, mismatched lengths, and sizes past the limits before it reads the rows, and files
  // that change meanwhile. May fill the file `spill`, which the caller removes.
  static absl::StatusOr<std::unique_ptr<FileItems>> Open(const ItemFiles& files, const Path& spill);
  FileItems(Path name, std::string origin, NpyFile vectors, FileStamp stamp, ItemIds ids)
      : name_(std::move(name)),
        origin_(std::move(origin)),
        vectors_(std::move(vectors)),
        stamp_(stamp),
        ids_(std::move(ids)) {}

  size_t dim() const override { return vectors_.header().columns; }
  std::span<const int64_t> ids() const override { return ids_.values; }
  absl::Status Read(size_t first, size_t count, float* out) const override;
  bool by_columns() const override { return vectors_.header().fortran_order; }
  absl::Status Changed() const override { return ChangedWhileRead(name_); }

  // The number of unsigned ids of 2^63 or more, which become the negative ids with the same bits.
  size_t wrapped_ids() const { return ids_.wrapped; }
  // The files and columns that were read, in words.
  const std::string& origin() const { return origin_; }

 private:
  Path name_;
  std::string origin_;
  NpyFile vectors_;
  FileStamp stamp_;  // of `vectors_`
  ItemIds ids_;
};

// One for each row, read as ids are, from a .npy file or that column of Parquet.
absl::StatusOr<std::vector<int64_t>> ReadIntegers(const Path& path, const std::string& column);

}  // namespace genpin
