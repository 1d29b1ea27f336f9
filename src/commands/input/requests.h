// Reads sample histories and traffic: JSON Lines, which may be gzipped, or Parquet.
#pragma once

#include <functional>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "genpin/v1/candidates.pb.h"

namespace genpin {

using RequestCheck = std::function<absl::Status(const v1::CandidatesRequest&)>;

// Each line or row is one request, as in the JSON API. Returns at least one. The first that does not
// parse, or that `check` refuses, is reported with its number. Uses all cores, also for `check`.
absl::StatusOr<std::vector<v1::CandidatesRequest>> ReadRequests(const Path& path,
                                                                const RequestCheck& check = nullptr);

// Checks all requests likewise, but holds only the `most` that it draws. They are spread over the whole file,
// and so are the first few of them, in case the file is sorted. One file always gives the same draw.
absl::StatusOr<std::vector<v1::CandidatesRequest>> DrawRequests(const Path& path, size_t most,
                                                                const RequestCheck& check);

}  // namespace genpin
