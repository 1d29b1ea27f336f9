#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/format/runs.h"

namespace genpin {

// The most items of a run, such that each shard gets several runs.
size_t RunItemsFor(size_t items, size_t shards);

// Each run's shard. Shards get about as many items each, and alike shares of the wide runs, which are
// the dearest to scan and hold most of the answers.
std::vector<uint16_t> DealRuns(std::span<const Runs::Run> runs, size_t shards);

}  // namespace genpin
