// Finds rows that still have their initial values, without another catalog to compare them with. A sound
// catalog has such rows too, for items that training never saw. But then the tower does not know them either.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "commands/publish/quality/quality.h"

namespace genpin {

// Empty, or a doubt about a stretch of the input whose rows point anywhere and mean nothing to their viewers,
// although the tower knows those items. Rows that `serving` has too are passed over. It may be null.
// In a `weak_pair` all rows may be so on purpose, and a stretch counts only if the others mean something.
std::string UntrainedStretch(const Tower& tower, std::span<const v1::CandidatesRequest> sample,
                             const Appraisal& fresh, const Appraisal* serving, std::span<const int64_t> order,
                             bool weak_pair);

}  // namespace genpin
