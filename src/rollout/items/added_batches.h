#pragma once

#include <cstdint>

#include "rollout/items/item_log.h"

namespace genpin {

// Gives `visit` each batch of the stream that lies after `after` and up to `through`, with its position, in
// order. It begins no earlier than where the stream is trimmed, which is for the caller to judge.
absl::Status VisitBatches(const ItemLog& log, const pb::ItemStream& stream, uint64_t after, uint64_t through,
                          absl::FunctionRef<void(const pb::ItemBatch&, uint64_t)> visit);
// The same, but if the store has lost some, it visits all that are left, in no order, and may repeat one. It
// then returns false.
absl::StatusOr<bool> VisitWhatIsLeft(const ItemLog& log, const pb::ItemStream& stream, uint64_t after,
                                     uint64_t through,
                                     absl::FunctionRef<void(const pb::ItemBatch&, uint64_t)> visit);

}  // namespace genpin
