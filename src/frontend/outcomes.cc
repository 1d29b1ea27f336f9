#include "frontend/outcomes.h"

#include "absl/status/status.h"

namespace genpin {

void RefuseIfLate(v1::ResponseBatch& outcomes, Instant write_by) {
  if (BootClock::now() <= write_by) return;
  for (const v1::CandidatesResponse& response : outcomes.responses()) {
    v1::Refusal& refusal = *outcomes.add_refusals();
    refusal.set_tag(response.tag());
    refusal.set_code(static_cast<int>(absl::StatusCode::kDeadlineExceeded));
    refusal.set_message("the answer was ready, but could not be sent before the deadline");
  }
  outcomes.clear_responses();
}

}  // namespace genpin
