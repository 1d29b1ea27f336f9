// Enters in the inventory what releases up to 0.7.0 kept of each model's generations beside claims and
// markers:
//
//   past/ID-SERVICE-ROLLBACK_OF-RUN-PAIR-WEIGHTS   SERVICE is never, brief or long; it holds the run's name
//   past/ID-seconds-N                              it was the floor for so long; since 0.7.0, as is the next
//   past/ID-variant-ATTRIBUTES.CHOICES...
//   kept/ID-SHARDS-MANIFEST[-RANDOM], forgotten/ID an operator's word
#pragma once

#include "rollout/conversion/conversion.h"

namespace genpin {

// Also notes which manifests hold sample users' values. The last pass deletes those three folders.
absl::Status ConvertGenerations(const Conversion& conversion);

// 0.6.0 left no trace of the additions to a run that it had trimmed and forgotten. So this records that those
// of any run that it may have treated so are trimmed, which refuses an old index of that run. It needs the
// step above.
absl::Status BarForgottenRuns(const Conversion& conversion);

}  // namespace genpin
