// Finds the attributes of an addition that take no effect. See journal/bugs/B1660.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "rollout/items/item_log.h"
#include "search/filter/attributes.h"

namespace genpin {

// Those of `ids` that a generation of `index` serves with other values than `given`, because the catalog, an
// earlier addition or a change of attributes has them too. The log must have the addition. Reads the
// catalog's ids, and all of the log that the generation would.
absl::StatusOr<std::vector<int64_t>> FindIgnoredValues(const ItemLog& log, const pb::ItemLogHead& head,
                                                       const pb::IndexDescription& index,
                                                       std::span<const int64_t> ids, const Attributes& given);

}  // namespace genpin
