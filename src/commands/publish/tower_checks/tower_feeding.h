// Whether a tower gets its histories as it did in training. One that gets its padding on the wrong side, or
// its mask inverted, runs well and gives wrong vectors, often one for many users.
#pragma once

#include <span>

#include "absl/status/status.h"
#include "base/file.h"
#include "tower/tower.h"

namespace genpin {

// Holds the tower to the trainer's own vectors, if they lie beside `graph`, and to what the ways of
// feeding it give for `sample`. Refuses a tower that padding changes, unless it always gets the same,
// and one whose side or id of padding matters and is not known.
absl::Status CheckFeeding(const Tower& tower, const Path& graph,
                          std::span<const v1::CandidatesRequest> sample);

}  // namespace genpin
