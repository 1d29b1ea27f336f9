// A generation's files can outlast its additions, as while the clean-up is stuck.
#pragma once

#include "rollout/items/item_log.h"
#include "rollout/operator/operator.h"

namespace genpin {

// FAILED_PRECONDITION if the log has dropped additions that a generation with this index would serve.
absl::Status CheckUntrimmed(const ItemLog& log, const pb::ItemLogHead& head,
                            const pb::IndexDescription& index);

// The same for one that has served. It passes unless that is proven. The serving generation and the listed
// rollback targets pass without a look at the store.
absl::Status CheckUntrimmed(Operator& cluster, uint64_t id);

}  // namespace genpin
