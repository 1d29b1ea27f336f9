#pragma once

#include "search/fit/local_search.h"

namespace genpin {

// Sets `settings` and `search`, which holds the share `held` of the items, to the least share of tiles at
// which `users` get the settings' mean recall with some to spare. False if no share does. Uses all cores.
bool FitScannedShare(LocalSearch& search, double held, MatrixView users, pb::SearchSettings& settings);

}  // namespace genpin
