// A shard's ids, without reading the rest of its file.
#pragma once

#include <cstdint>
#include <vector>

#include "absl/status/statusor.h"
#include "search/format/section_table.h"

namespace genpin {

// In no order, and unverified: for reports, not for answers.
absl::StatusOr<std::vector<int64_t>> ReadShardIds(ReadRange read);

}  // namespace genpin
