// The files of a Parquet directory.
#pragma once

#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"

namespace genpin {

// True for a directory, too.
bool IsParquet(const Path& path);

// The data files at or under `path`, each once, in the order of their paths. Follows links.
absl::StatusOr<std::vector<Path>> ListParquetParts(const Path& path);

// Refuses a directory whose names suggest that its writer has not finished, or that its rows depend on who
// reads it. Any other path passes. This guess is only for rows without a seal, and misses a lost last part.
absl::Status CheckLooksFinished(const Path& path);

}  // namespace genpin
