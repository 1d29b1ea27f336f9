// The end of the item log in a store that is not what its writer left: a copy, a restored backup, or one that
// has lost its newest entries.
#pragma once

#include "rollout/items/item_log.h"

namespace genpin {

// FAILED_PRECONDITION unless the store's log has come through `head`, which is etcd's. What a controller
// appended to such a store would be confirmed, and no replica could read it.
absl::Status CheckStoreReaches(const ItemLog& log, const pb::ItemLogHead& head);

// Stores an entry that follows `head` and takes nothing from the queue. OK if the position is taken.
absl::Status StoreEntry(const ItemLog& log, uint64_t position, const pb::ItemLogHead& head,
                        const pb::ItemLogEntry& entry);

struct MendedEnd {
  bool changed = false;
  // The entries after the one position, up to the other, were made anew from the segments that the store has.
  // Nothing tells whether they had others.
  uint64_t rebuilt_after = 0;
  uint64_t rebuilt_through = 0;
};
// Gives the log a whole last entry if it lacks one: from `head`, or else from the newest whole entry and the
// segments since. The caller vouches that this is the cluster's store.
absl::StatusOr<MendedEnd> MendEnd(const ItemLog& log, const pb::ItemLogHead& head);

}  // namespace genpin
