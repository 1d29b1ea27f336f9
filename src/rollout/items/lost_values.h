// Finds the attributes in the item log that a generation's types cannot hold.
#pragma once

#include <string>

#include "rollout/items/item_log.h"

namespace genpin {

// Words that complete "generation 7 ...", or nothing if it loses no value. Reads all that the generation
// would.
absl::StatusOr<std::string> DescribeLostValues(const ItemLog& log, const pb::ItemLogHead& head,
                                               const pb::IndexDescription& index);

}  // namespace genpin
