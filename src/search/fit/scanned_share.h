#pragma once

#include "search/fit/local_search.h"

namespace genpin {

// Sets `settings` and `search`, which holds the share `held` of the items, to the least share of tiles at
// which `users` get the settings' mean recall with some to spare. A row has all of a user's vectors. The
// share is over `too_little`, and at most the one that the settings have. False if that does not suffice.
// Uses all cores.
bool FitScannedShare(LocalSearch& search, double held, MatrixView users, float too_little,
                     pb::SearchSettings& settings);

}  // namespace genpin
