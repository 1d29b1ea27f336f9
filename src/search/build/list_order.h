#pragma once

#include <cstdint>
#include <vector>

#include "search/math/matrix.h"

namespace genpin {

// The rows of `centroids` in an order in which neighbours are alike, above all those of one block of
// kBlockLists. A query then needs about the same look for all lanes of a tile.
std::vector<uint32_t> OrderLists(const Matrix& centroids);

}  // namespace genpin
