// Tells whether files were written to or replaced while a command read them.
#pragma once

#include <cstdint>
#include <map>
#include <span>

#include "absl/status/statusor.h"
#include "base/file.h"

namespace genpin {

struct FileStamp {
  uint64_t inode = 0;
  int64_t bytes = 0;
  int64_t modified_ns = 0;

  bool operator==(const FileStamp&) const = default;
};

// An open file keeps its stamp when another is renamed over it.
absl::StatusOr<FileStamp> StampOf(const File& file);

// Of the files, and of the Parquet parts in those paths that are directories.
absl::StatusOr<std::map<Path, FileStamp>> StampsOf(std::span<const Path> paths);

absl::Status ChangedWhileRead(const Path& path);

}  // namespace genpin
