// Finds the objects that make up a stream of the item log, from its end backwards.
#pragma once

#include <optional>
#include <vector>

#include "rollout/items/item_log.h"

namespace genpin {

// Gets a joint at which no object ends, and returns the lower one at which the stream goes on.
using Crossing = absl::FunctionRef<absl::StatusOr<Joint>(const Joint&)>;

// ItemLog::ListSegments, with the caller's own way across what is lost.
absl::StatusOr<std::vector<SegmentName>> WalkChain(const ItemLog& log, const pb::ItemStream& stream,
                                                   uint64_t after, const ChainOptions& options,
                                                   Crossing cross);

// The hole that has this position, if the head says where that begins.
std::optional<pb::ItemHole> HoleAt(const pb::ItemStream& stream, uint64_t position);
// Whether the object has positions that were given up. It is then damaged, or has been restored since.
bool ReachesIntoHole(const pb::ItemStream& stream, const SegmentName& name);
// The positions that 0.6.0 has given up. It recorded only where each hole ends.
std::span<const uint64_t> OpenHoles(const pb::ItemStream& stream);

// The member of `chain` that makes `name` needless, or null. That is a pack that has its content, or a
// segment that shows that it was never committed.
const SegmentName* Superseding(std::span<const SegmentName> chain, const SegmentName& name);

}  // namespace genpin
