// The files of a Parquet directory.
#pragma once

#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"

namespace genpin {

// True for a directory, too.
bool IsParquet(const Path& path);

// The data files at or under `path`, each once, in the order of their paths. Follows links. Refuses a
// directory that its writer has not finished, and one whose rows would depend on who reads it.
absl::StatusOr<std::vector<Path>> ListParquetParts(const Path& path);

}  // namespace genpin
