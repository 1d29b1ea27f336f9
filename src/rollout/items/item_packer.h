// Joins the segments of the item log into packs, so that a reader who starts fetches few objects.
//
// A pack of changes to attributes keeps only the last value of each. It goes by its own content alone, so it
// is right in any copy of the log that has its last segment. See journal/item-packs.md.
#pragma once

#include "rollout/items/item_log.h"

namespace genpin {

// Values are dropped only within a pack, so a larger one drops more. But the controller holds it several
// times.
inline constexpr uint64_t kMostBytesOfChanges = 32 << 20;

// The objects of the stream's chain that a pack may replace.
absl::StatusOr<std::vector<SegmentName>> ListPackable(const ItemLog& log, const pb::ItemStream& stream);
// Asks of each changed value, the latest first, whether it stays. Those that do keep their positions,
// and the values that were written with them under alike names. `attribute` is a key, not a name.
absl::Status KeepValues(pb::ItemSegment& changes,
                        absl::FunctionRef<bool(std::string_view attribute, int64_t id)> stays);
// `pack` has the batches. Does nothing for fewer than two members.
absl::Status StorePack(const ItemLog& log, const pb::ItemStream& stream, std::span<const SegmentName> members,
                       pb::ItemSegment pack);

// Writes the packs that are worth it. The trimmer deletes what they replace.
absl::Status PackStream(const ItemLog& log, const pb::ItemStream& stream);

}  // namespace genpin
