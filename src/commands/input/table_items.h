// Item ids and vectors in a table, as Spark and pandas write them. An empty `column` means the obvious one.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "commands/input/npy.h"
#include "commands/input/table.h"

namespace genpin {

struct ItemIds {
  std::vector<int64_t> values;
  size_t wrapped = 0;  // how many were 2^63 or more, and became the negative ids with the same bits
};

// The name of the tags' column as a part spells it, or "" if no part has one.
absl::StatusOr<std::string> FindTagColumn(const Path& path);

absl::StatusOr<Table> OpenTableIds(const Path& path, const std::string& column);
absl::StatusOr<ItemIds> ReadTableIds(const Table& table);

absl::StatusOr<Table> OpenTableVectors(const Path& path, const std::string& column);
absl::StatusOr<size_t> FirstVectorLength(const Table& table);
// Decodes the vectors once into the file `spill`, since a build reads them often and in any order.
absl::StatusOr<NpyFile> SpillTableVectors(const Table& table, size_t dim, const Path& spill);

}  // namespace genpin
