// Tells whether files were written to or replaced while a command read them.
#pragma once

#include <cstdint>
#include <span>

#include "absl/functional/function_ref.h"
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

// Returns what `read` does, unless these files, or the Parquet parts in these directories, change meanwhile.
absl::Status ReadUnchanged(std::span<const Path> paths, absl::FunctionRef<absl::Status()> read);

absl::Status ChangedWhileRead(const Path& path);

}  // namespace genpin
