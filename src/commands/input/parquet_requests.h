#pragma once

#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"

namespace genpin {

// Each row of a Parquet table as a JSON object of the columns that are fields of a request. Requests thus
// have one grammar and one parser, whatever file they come from.
absl::StatusOr<std::vector<std::string>> ParquetRequestsAsJson(const Path& path);

}  // namespace genpin
