#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "rollout/record/store/store_layout.h"

namespace genpin {

// Those of `ids` that the generation's index lacks. Reads each shard's ids from the store, and no vectors.
absl::StatusOr<std::vector<int64_t>> MissingFromIndex(const StoreLayout& layout, uint64_t generation,
                                                      std::span<const int64_t> ids);

}  // namespace genpin
