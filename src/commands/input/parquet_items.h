// Item ids and vectors in Parquet, as Spark and pandas write them. An empty `column` means the obvious one.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "commands/input/npy.h"

namespace genpin {

struct ItemIds {
  std::vector<int64_t> values;
  bool were_unsigned = false;  // then the negative values were 2^63 or more
};

// True for a directory, too.
bool IsParquet(const Path& path);

absl::StatusOr<ItemIds> ReadParquetIds(const Path& path, const std::string& column);

// Decodes the vectors once into the file `spill`, since a build reads them often and in any order.
absl::StatusOr<NpyFile> SpillParquetVectors(const Path& path, const std::string& column, const Path& spill);

}  // namespace genpin
