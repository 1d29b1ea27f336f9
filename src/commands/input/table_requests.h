#pragma once

#include <string_view>

#include "absl/functional/function_ref.h"
#include "absl/status/status.h"
#include "base/file.h"

namespace genpin {

// Each row of a Parquet table as a JSON object of the columns that are fields of a request. Requests thus
// have one grammar and one parser, whatever file they come from. `visit` is called from many threads.
absl::Status VisitTableRequests(const Path& path,
                                absl::FunctionRef<absl::Status(size_t row, std::string_view json)> visit);

}  // namespace genpin
