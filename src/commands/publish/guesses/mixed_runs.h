// A job that is late, or that stops, leaves the previous run's half of the export under the new run's name.
// After warm-started training such a pair answers nearly as well as the right one, so each half is compared
// with the runs in the store.
#pragma once

#include <string>

#include "absl/status/statusor.h"
#include "commands/publish/guesses/guesses.h"

namespace genpin {

// Refuses a new tower with an earlier run's vectors, or with part of them, and a tower that has served with
// other vectors, unless the options say that this half is frozen. Returns a sentence on what the export
// shares with an earlier run, or nothing.
absl::StatusOr<std::string> CheckOneRun(const Evidence& evidence);

}  // namespace genpin
