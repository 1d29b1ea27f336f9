#pragma once

#include <span>
#include <vector>

#include "search/format/description.h"
#include "search/plan/search_batch.h"

namespace genpin {

// Each query's best items in the first `shards` shards, best first, by every product in float32.
std::vector<std::vector<Hit>> BruteForce(const pb::IndexDescription& index, const Path& directory,
                                         size_t shards, std::span<const Query> queries);

// The share of `best` that `served` has. An item that ties with the last of them is as good.
double Recall(std::span<const Hit> served, std::span<const Hit> best);

}  // namespace genpin
