// Gives a store from before 0.8 its schema, from the kept generations and the item log. What those leave open
// is put in doubt, as rollout/items/cluster_schema.h explains, and is the step's error until an operator
// settles it.
#pragma once

#include <cstdint>
#include <vector>

#include "rollout/conversion/conversion.h"
#include "rollout/items/cluster_schema.h"
#include "rollout/items/item_log.h"
#include "search/filter/attributes.h"

namespace genpin {

absl::Status ConvertAttributes(const Conversion& conversion);

// Its second half: puts in doubt each name whose values after that position the stored schema cannot place.
absl::StatusOr<ClusterSchema> DoubtByLog(const ItemLog& log, const pb::ItemLogHead& head, uint64_t after = 0,
                                         bool last = false);

// The ids, ascending, to which the log gives a value that `attribute` cannot hold. It reads all of the log.
absl::StatusOr<std::vector<int64_t>> FindUnheldValues(const ItemLog& log, const pb::ItemLogHead& head,
                                                      const pb::Attribute& attribute);
// Those whose last value 0.7.0 has also logged under a name that the attribute is `not_for`. It copied a
// write to each kept generation's spelling, and did not note which was given.
absl::StatusOr<std::vector<int64_t>> FindSharedValues(const ItemLog& log, const pb::ItemLogHead& head,
                                                      const pb::Attribute& attribute);

}  // namespace genpin
