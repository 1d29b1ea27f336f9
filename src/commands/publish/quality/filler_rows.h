// Finds rows that a job has left as filler, without another catalog to compare them with. A seal vouches for
// those too. A sound catalog has such rows too, for items that training never saw. But then the tower does
// not know them either.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "commands/publish/quality/quality.h"

namespace genpin {

// Empty, or a doubt about a stretch of the input whose rows point anywhere and mean nothing to their viewers,
// although the tower knows those items. Rows that `serving` has too are passed over. It may be null.
std::string DoubtFillerRows(const Tower& tower, std::span<const v1::CandidatesRequest> sample,
                            const Appraisal& fresh, const Appraisal* serving, std::span<const int64_t> order);

}  // namespace genpin
