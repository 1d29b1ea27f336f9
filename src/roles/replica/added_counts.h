// Tells a gateway how many added items have each time, or each value of any other number
// (search/plan/stand_ins.h).
#pragma once

#include "io/sections/sections.h"

namespace genpin {

class AddedShards;

// `reply`, and an answer for each entry of the request's SectionId::kAddedCounts. `added` may be null.
Sections WithAddedCounts(Sections reply, const Sections& request, const AddedShards* added);

}  // namespace genpin
