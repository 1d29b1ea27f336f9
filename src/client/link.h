// The seam between the client's policy and its transports.
#pragma once

#include <functional>
#include <vector>

#include "absl/status/status.h"
#include "client/attempt.h"
#include "genpin/v1/candidates.pb.h"
#include "io/grpc/refusal.h"
#include "io/tls/address.h"

namespace genpin {

// Where a link leads.
struct Endpoint {
  HostPort name;        // as the user gave it, which the certificate must bear
  std::string address;  // one of its IP addresses. If empty, the link looks the name up whenever it connects.

  HostPort Dialled() const { return {address.empty() ? name.host : address, name.port}; }
};

// Overload is not among these: sending again would feed it.
inline bool MayRetry(const absl::Status& status) {
  return absl::IsUnavailable(status) || absl::IsCancelled(status) || absl::IsUnknown(status) ||
         absl::IsInternal(status);
}

inline bool IsGatewaysFault(const absl::Status& status) { return MayRetry(status) && !HasReason(status); }

// A link calls these from any thread, holding none of its locks. Unknown tags are ignored.
struct LinkReports {
  std::function<void(uint64_t tag, v1::CandidatesResponse&)> answered;
  std::function<void(uint64_t tag, const absl::Status&)> failed;
};

// Carries attempts to one gateway, and reconnects as needed. One without an address connects only when it is
// first used. Thread-safe.
class Link {
 public:
  virtual ~Link() = default;

  // Never blocks. An attempt whose deadline has passed need not be sent or reported.
  virtual void Send(std::vector<Attempt> attempts) = 0;

  // Call before destruction. Once it returns, nothing more is sent or reported.
  virtual void Close() = 0;
};

}  // namespace genpin
