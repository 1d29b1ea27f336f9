// Bounds over all rotations for chances that are too small to simulate. They are too loose to use: see
// journal/loss-table.md.
#pragma once

#include <array>

#include "search/codes/shapes.h"

namespace genpin {

// By depth, a shortfall that an item exceeds with at most `chance`, if its cosine lies between that depth's
// and the one before.
std::array<double, kDepths> ShortfallBounds(size_t dim, const Look& look, double chance);

// Likewise, a value that the sieve's sum falls to with at most `chance`.
std::array<double, kDepths> SieveBounds(size_t dim, double chance);

}  // namespace genpin
