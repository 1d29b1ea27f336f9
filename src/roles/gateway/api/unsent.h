// Answers that are yet to be sent. The last check of the fence is here: none reaches a transport after its
// time.
#pragma once

#include <optional>

#include "absl/status/status.h"
#include "genpin/v1/candidates.pb.h"
#include "roles/gateway/api/port_metrics.h"

namespace genpin {

absl::Status TooLateToSend();

// Turns each response into a refusal.
void Withhold(v1::ResponseBatch& outcomes, const absl::Status& why);
// The same, and counts them.
void Withhold(v1::ResponseBatch& outcomes, const absl::Status& why, PortMetrics metrics);

// Counts some answers once, by what becomes of them. If nothing does, their client has gone.
class Unsent {
 public:
  Unsent() = default;
  Unsent(const v1::ResponseBatch& outcomes, PortMetrics metrics);
  Unsent(Unsent&& other) noexcept { *this = std::move(other); }
  Unsent& operator=(Unsent&& other) noexcept;
  ~Unsent() { Refused(absl::StatusCode::kCancelled); }

  void Sent();
  void Refused(absl::StatusCode code);

 private:
  std::optional<PortMetrics> metrics_;  // until they are counted
  size_t answers_ = 0;
  size_t partial_ = 0;
};

}  // namespace genpin
