// Fewer sets move most machines' shards, so that waits in case lost machines return. Meanwhile others hold
// their copies beside their own, as ones that they are handing over to the shard's set. They do the same for
// a copy that its owner cannot load.
#pragma once

#include <span>

#include "roles/controller/placement/layout_turn.h"

namespace genpin {

// A spare copy, or one of a further model's first generation, gets only memory that no rollout needs.
// A serving shard's only copy may also take that, then the place
// of spare copies, which relief.h frees, and at last whatever the replica can load.
void PlaceStandIns(std::span<const LayoutTurn> turns);

}  // namespace genpin
