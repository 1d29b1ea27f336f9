// A shard's ids, without reading the rest of its file.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"

namespace genpin {

// Gives exactly that many bytes of the file, or fails.
using ReadRange = absl::FunctionRef<absl::StatusOr<std::string>(uint64_t offset, uint64_t bytes)>;

// In no order, and unverified: for reports, not for answers.
absl::StatusOr<std::vector<int64_t>> ReadShardIds(ReadRange read);

}  // namespace genpin
