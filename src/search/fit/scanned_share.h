#pragma once

#include "search/fit/local_search.h"

namespace genpin {

// Sets `search`, which holds the share `held` of the items, to the least share of tiles at which `users` get
// `mean_recall` with some to spare, and returns that. Uses all cores.
void FitScannedShare(LocalSearch& search, double held, MatrixView users, pb::SearchSettings& settings);

}  // namespace genpin
