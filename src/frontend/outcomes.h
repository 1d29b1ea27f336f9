// The last check of the fence: no response reaches a transport after its time.
#pragma once

#include "base/clock.h"
#include "genpin/v1/candidates.pb.h"

namespace genpin {

// If `write_by` has passed, turns each response into a refusal with DEADLINE_EXCEEDED.
void RefuseIfLate(v1::ResponseBatch& outcomes, Instant write_by);

}  // namespace genpin
