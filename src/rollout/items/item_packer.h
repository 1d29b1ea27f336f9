// Joins the segments of the item log into packs, so that a reader who starts fetches few objects.
//
// A pack of changes to attributes keeps only the last value of each. It goes by its own content alone, so it
// is right in any copy of the log that has its last segment. See journal/item-packs.md.
#pragma once

#include "rollout/items/item_log.h"

namespace genpin {

// Writes the packs that are worth it. The trimmer deletes what they replace.
absl::Status PackStream(const ItemLog& log, const pb::ItemStream& stream);

}  // namespace genpin
