#pragma once

#include "rollout/conversion/conversion.h"

namespace genpin {

// Gives each route of an earlier release its versions, from the stored lineups. No key moves.
absl::Status ConvertRoutes(const Conversion& conversion);

}  // namespace genpin
