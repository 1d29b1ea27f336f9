// Finds the vectors and attributes of an addition that take no effect. See journal/bugs/B1660.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "rollout/items/item_log.h"
#include "rollout/items/vector_sketch.h"
#include "search/filter/attributes.h"

namespace genpin {

// Ids, in the order in which they were given.
struct IgnoredValues {
  std::vector<int64_t> vectors;
  std::vector<int64_t> attributes;
};

// Those of `ids` that a generation of `index` serves with other values than the addition gave, because the
// catalog, an earlier addition or a change of attributes has them too. The log must have the addition. Reads
// the catalog's ids, and all of the log that the generation would.
absl::StatusOr<IgnoredValues> FindIgnoredValues(const ItemLog& log, const pb::ItemLogHead& head,
                                                const pb::IndexDescription& index,
                                                std::span<const int64_t> ids,
                                                std::span<const VectorSketch> sketches,
                                                const Attributes& given);

}  // namespace genpin
