// Attributes as the item log holds them.
#pragma once

#include <vector>

#include "absl/status/statusor.h"
#include "genpin/internal/item_log.pb.h"
#include "search/filter/attributes.h"

namespace genpin {

// Gives the batch the attributes of as many items as it has ids, from item `first` on.
void SetColumns(const Attributes& attributes, size_t first, pb::ItemBatch& batch);

// It points into `batch`. INVALID_ARGUMENT unless the columns fit their types and the ids.
absl::StatusOr<Attributes> ColumnsOf(const pb::ItemBatch& batch);

// Equal for two items under one schema if their values are. All releases must agree on it.
uint64_t DigestOfValues(const Attributes& attributes, size_t item);

// Cuts items into batches that each fit a change. Returns where each begins, and last `items`.
std::vector<size_t> CutIntoBatches(size_t items, size_t dim, const Attributes& attributes);

}  // namespace genpin
