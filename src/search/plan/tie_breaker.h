#pragma once

#include <vector>

#include "search/format/items.h"

namespace genpin {

// The direction in which to search for a user vector of zero, which scores every item alike.
std::vector<float> TieBreaker(const Items& items);

}  // namespace genpin
