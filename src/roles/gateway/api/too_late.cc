#include "roles/gateway/api/too_late.h"

namespace genpin {

absl::Status TooLateToSend() {
  return absl::DeadlineExceededError("the answer was ready, but could not be sent before the deadline");
}

void RefuseIfLate(v1::ResponseBatch& outcomes, Instant write_by) {
  if (BootClock::now() <= write_by) return;
  const absl::Status late = TooLateToSend();
  for (const v1::CandidatesResponse& response : outcomes.responses()) {
    v1::Refusal& refusal = *outcomes.add_refusals();
    refusal.set_tag(response.tag());
    refusal.set_code(late.raw_code());
    refusal.set_message(late.message());
  }
  outcomes.clear_responses();
}

}  // namespace genpin
