// Which items go to which shard. There are two ways, and docs/concepts/search.md compares them.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/math/kmeans.h"

namespace genpin {

struct Deal {
  // By item, as a shard's file has them (items.h).
  std::vector<uint16_t> shards;
  std::vector<uint32_t> runs;
  std::vector<uint8_t> groups;  // empty if it is by runs
  // By shard, the list that each of its runs is from.
  std::vector<std::vector<uint32_t>> lists;
};

// Lists are cut into runs. Shards get about as many items each, and alike shares of the wide runs, which are
// the dearest to scan and hold most of the answers.
Deal DealByRuns(std::span<const Nearest> items, uint32_t shards);

// Each list is ordered by distance, and cut into stretches of one item for each group. A shuffle deals each
// stretch. A shard's run is then its share of a whole list.
Deal DealAtRandom(std::span<const Nearest> items, size_t lists, uint32_t shards, uint64_t seed);

}  // namespace genpin
