// A confirmed write outlasts an export that never saw it.
//
// Replicas ignore the item log up to a generation's position, and that position may be too late for the
// export's snapshot. So `publish` compares the export with those writes. It may differ from one that an
// earlier export has had, since the warehouse then knew of it. Any other difference holds the rollout: see
// rollout/items/unmended_writes.h, and journal/lagging-exports.md for the reasons.
//
// The earlier exports are those of the model's serving generation and its rollback targets. Another model's
// say nothing of this one's source, so they count only while this one has none.
#pragma once

#include <span>
#include <string_view>

#include "absl/status/statusor.h"
#include "commands/publish/baseline.h"
#include "search/format/items.h"

namespace genpin {

// Of the uploads, and of the changes.
inline constexpr size_t kMostListedWrites = 1000;

// `index` has its position in this cluster. Of `shards` it reads only the ids and attributes.
absl::StatusOr<pb::LostWrites> FindLostWrites(const StoreLayout& catalog, std::string_view cluster_id,
                                              const Baseline& baseline, const pb::IndexDescription& index,
                                              std::span<const Items> shards);

}  // namespace genpin
