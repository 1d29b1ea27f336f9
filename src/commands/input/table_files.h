// The files of a table.
#pragma once

#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"

namespace genpin {

bool IsFeather(const Path& path);
// Parquet, Feather or a directory.
bool IsTable(const Path& path);

// The data files at or under `path`, each once, in the order of their paths. Follows links.
absl::StatusOr<std::vector<Path>> ListParts(const Path& path);

// Refuses a table whose names suggest that its writer has not finished, or that its rows depend on a log or
// on who reads it. Any other path passes. This guess is only for rows without a seal, and misses a lost last
// part.
absl::Status CheckLooksFinished(const Path& path);

// Such as day=3.
bool IsPartition(const Path& directory);

}  // namespace genpin
