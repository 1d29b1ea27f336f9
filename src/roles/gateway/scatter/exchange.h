#pragma once

#include "roles/gateway/scatter/lane.h"
#include "roles/gateway/scatter/round.h"

namespace genpin {

// Has every shard of the round scanned once. The shards of a frame that fails or is overdue go to their other
// copies, and whichever is complete first counts: that frame, or all that replaced it. Every frame names the
// round's generation. Call on the lane's thread.
void StartExchange(Lane& lane, Round round);

}  // namespace genpin
