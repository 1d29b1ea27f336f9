// Table formats such as Delta and Iceberg keep Parquet files, and a log that alone says which of their rows
// count. Read without the log, deleted rows would return.
#pragma once

#include <string_view>
#include <vector>

#include "absl/status/status.h"
#include "base/file.h"

namespace genpin {

// Refuses an entry of a table's directory whose name is that of a log, or of a file that needs one.
absl::Status CheckIsNoTableLog(const Path& entry);

// The same for any other folder that readers of plain Parquet pass over, since formats come and go.
absl::Status CheckIsNoUnknownLog(const Path& hidden);

// Where the log would be, relative to the folder above `child`, if that were the top of a table.
std::vector<std::string_view> LogsBeside(const Path& child);

// Refuses a file or directory that lies at any depth under a table's top. Throws filesystem_error.
absl::Status CheckIsUnderNoTableLog(const Path& path);

}  // namespace genpin
