// A cluster of 0.6.0 that was restored from a backup used its item log's positions again, and a generation
// that was built with a later position ignored them. The leader appends them again where the files' times
// show which they are. In a copy without those times, they look like what the export left out on purpose.
#pragma once

#include "rollout/conversion/conversion.h"

namespace genpin {

// Has `status` name them for a week, with the command that appends them again.
absl::Status NameIgnoredChanges(const Conversion& conversion);

}  // namespace genpin
