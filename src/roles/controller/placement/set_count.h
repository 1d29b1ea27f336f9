// Among how many sets the shards are cut. A change moves shards on nearly every replica.
#pragma once

#include <cstddef>

#include "roles/controller/placement/join_wave.h"
#include "roles/controller/placement/layout_turn.h"

namespace genpin {

// Marks a few of the smallest machines as drained, if the rest then fit, or fit in fewer sets, and names them
// in `report`. Call this before ChooseSetCount.
void LeaveOutTheSmallest(LayoutTurn& turn, size_t row_width, pb::PlacementReport& report);

// The sets become more only for machines that are trusted, and fewer only for those that are waited for no
// longer. While a change waits, which `report` then says, this returns the present number, so that all else
// goes on. That is 0 if no replica has shards yet.
size_t ChooseSetCount(const LayoutTurn& turn, size_t row_width, JoinWave& joins, pb::PlacementReport& report);

}  // namespace genpin
