// Reads index format 2, which stored codes for another search beside the items.
#pragma once

#include "absl/status/statusor.h"
#include "search/format/items.h"

namespace genpin {

// The shard's ids and float32 rows, not yet grouped.
absl::StatusOr<Items> ReadVersion2Shard(SectionFile file);

// Format 2 gave gateways no items, only each list's centroid and spread. This draws `count` made-up
// items from those, not yet grouped, to stand in for a sample. They can cost time but no recall.
absl::StatusOr<Items> ImitateVersion2Sample(const SectionFile& routing, size_t count);

}  // namespace genpin
