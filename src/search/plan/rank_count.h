// One round in which the replicas count the eligible items that rank ahead of an item. It does no I/O.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "search/plan/search_batch.h"

namespace genpin {

struct CountRequest {
  std::string bytes;
  size_t queries = 0;
  Sections sections;
};

// The order is that of the query's answer, were it without a cap and `min_per_vector`. The scan is exact.
CountRequest PlanCount(const Searcher& searcher, const Query& query, int64_t id,
                       std::span<const float> vector, double boost = 0);

struct ItemsAhead {
  uint64_t count = 0;
  bool whole = false;        // or else there may be more
  bool other_items = false;  // were counted than the answer went by
};

// `replies` should cover so many shards, each once.
ItemsAhead SumCounts(std::span<const ScanReply> replies, size_t shards);

}  // namespace genpin
