// The seam between the client's policy and its transports.
#pragma once

#include <functional>
#include <vector>

#include "absl/status/status.h"
#include "client/attempt.h"
#include "genpin/v1/candidates.pb.h"

namespace genpin {

// A link calls these from any thread, holding none of its locks. Unknown tags are ignored.
struct LinkReports {
  std::function<void(uint64_t tag, v1::CandidatesResponse&)> answered;
  std::function<void(uint64_t tag, const absl::Status&)> failed;
};

// Carries attempts to one gateway, and reconnects as needed. Thread-safe.
class Link {
 public:
  virtual ~Link() = default;

  // Never blocks. An attempt whose deadline has passed need not be sent or reported.
  virtual void Send(std::vector<Attempt> attempts) = 0;

  // Call before destruction. Once it returns, nothing more is sent or reported.
  virtual void Close() = 0;
};

inline absl::Status StatusOf(const v1::Refusal& refusal) {
  const auto code = static_cast<absl::StatusCode>(refusal.code());
  return {code == absl::StatusCode::kOk ? absl::StatusCode::kUnknown : code, refusal.message()};
}

}  // namespace genpin
