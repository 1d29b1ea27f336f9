#include "roles/gateway/api/unsent.h"

namespace genpin {

absl::Status TooLateToSend() {
  return absl::DeadlineExceededError("the answer was ready, but could not be sent before the deadline");
}

void Withhold(v1::ResponseBatch& outcomes, const absl::Status& why, PortMetrics metrics) {
  if (outcomes.responses().empty()) return;
  metrics.CountUnsent(why.code(), outcomes.responses_size());
  for (const v1::CandidatesResponse& response : outcomes.responses()) {
    v1::Refusal& refusal = *outcomes.add_refusals();
    refusal.set_tag(response.tag());
    refusal.set_code(why.raw_code());
    refusal.set_message(why.message());
  }
  outcomes.clear_responses();
}

}  // namespace genpin
