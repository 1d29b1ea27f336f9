// Tells a gateway how many added items have each time, or each value of any other number
// (search/plan/stand_ins.h).
#pragma once

#include "io/sections/sections.h"
#include "roles/replica/served_shard.h"

namespace genpin {

// `reply`, and an answer for each entry of the request's SectionId::kAddedCounts.
Sections WithAddedCounts(Sections reply, const Sections& request, const ServedShard& shard);

}  // namespace genpin
