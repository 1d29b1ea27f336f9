#pragma once

#include <string>
#include <vector>

#include "search/index/build.h"
#include "search/index/clustering.h"
#include "search/index/geometry.h"

namespace genpin {

// Writes the shard files for `dealt` (each shard's clusters), then the routing table, then
// index.json. Holds one shard's codes in memory at a time. Returns each row's shard.
absl::StatusOr<std::vector<uint16_t>> WriteIndex(const ItemSource& items, const Geometry& geometry,
                                                 const std::vector<Lists>& dealt,
                                                 const std::string& training_run, const Path& directory,
                                                 const Progress& progress);

}  // namespace genpin
