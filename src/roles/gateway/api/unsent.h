// Answers that may not be sent. The last check of the fence is here: none reaches a transport after its time.
#pragma once

#include "absl/status/status.h"
#include "genpin/v1/candidates.pb.h"
#include "roles/gateway/api/port_metrics.h"

namespace genpin {

absl::Status TooLateToSend();

// Turns each response into a refusal.
void Withhold(v1::ResponseBatch& outcomes, const absl::Status& why, PortMetrics metrics);

}  // namespace genpin
