#pragma once

#include <cstddef>
#include <vector>

#include "search/index/clustering.h"

namespace genpin {

// Gives whole lists to shards. `lists` has similar lists side by side, and those go to different
// shards, so that a viral topic spreads over many of them. A list too long for the format is cut up first.
std::vector<Lists> DealLists(const Lists& lists, size_t shards);

}  // namespace genpin
