// The last check of the fence: no response reaches a transport after its time.
#pragma once

#include "absl/status/status.h"
#include "base/clock.h"
#include "genpin/v1/candidates.pb.h"

namespace genpin {

absl::Status TooLateToSend();

// If `write_by` has passed, turns each response into a refusal with TooLateToSend.
void RefuseIfLate(v1::ResponseBatch& outcomes, Instant write_by);

}  // namespace genpin
