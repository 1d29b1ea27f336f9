// A Refusal as a status. Its reason is a payload, which a unary call carries as a trailer.
#pragma once

#include "absl/status/status.h"
#include "absl/strings/cord.h"
#include "genpin/v1/candidates.pb.h"
#include "io/grpc/protocol.h"

namespace genpin {

inline absl::Status WithReason(absl::Status status, v1::Refusal::Reason reason) {
  if (reason != v1::Refusal::REASON_UNSPECIFIED) {
    status.SetPayload(rpc::kReasonKey, absl::Cord(v1::Refusal::Reason_Name(reason)));
  }
  return status;
}

// Also for a reason that this build does not know.
inline bool HasReason(const absl::Status& status) { return status.GetPayload(rpc::kReasonKey).has_value(); }

inline v1::Refusal::Reason ReasonOf(const absl::Status& status) {
  v1::Refusal::Reason reason = v1::Refusal::REASON_UNSPECIFIED;
  if (const auto name = status.GetPayload(rpc::kReasonKey))
    v1::Refusal::Reason_Parse(std::string(*name), &reason);
  return reason;
}

inline absl::Status StatusOf(const v1::Refusal& refusal) {
  const auto code = static_cast<absl::StatusCode>(refusal.code());
  return WithReason({code == absl::StatusCode::kOk ? absl::StatusCode::kUnknown : code, refusal.message()},
                    refusal.reason());
}

}  // namespace genpin
