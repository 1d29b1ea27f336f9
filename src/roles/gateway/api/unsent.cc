#include "roles/gateway/api/unsent.h"

#include <algorithm>
#include <utility>

namespace genpin {

absl::Status TooLateToSend() {
  return absl::DeadlineExceededError("the answer was ready, but could not be sent before the deadline");
}

void Withhold(v1::ResponseBatch& outcomes, const absl::Status& why) {
  for (const v1::CandidatesResponse& response : outcomes.responses()) {
    v1::Refusal& refusal = *outcomes.add_refusals();
    refusal.set_tag(response.tag());
    refusal.set_code(why.raw_code());
    refusal.set_message(why.message());
  }
  outcomes.clear_responses();
}

void Withhold(v1::ResponseBatch& outcomes, const absl::Status& why, PortMetrics metrics) {
  Unsent(outcomes, metrics).Refused(why.code());
  Withhold(outcomes, why);
}

Unsent::Unsent(const v1::ResponseBatch& outcomes, PortMetrics metrics)
    : answers_(outcomes.responses_size()),
      partial_(std::ranges::count_if(outcomes.responses(), &v1::CandidatesResponse::partial)) {
  if (answers_ > 0) metrics_ = metrics;
}

Unsent& Unsent::operator=(Unsent&& other) noexcept {
  std::swap(metrics_, other.metrics_);
  std::swap(answers_, other.answers_);
  std::swap(partial_, other.partial_);
  return *this;
}

void Unsent::Sent() {
  if (const auto metrics = std::exchange(metrics_, {})) metrics->CountSent(answers_ - partial_, partial_);
}

void Unsent::Refused(absl::StatusCode code) {
  if (const auto metrics = std::exchange(metrics_, {})) metrics->CountUnsent(code, answers_);
}

}  // namespace genpin
