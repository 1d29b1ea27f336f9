// Why a tower refused a request. Clients get INVALID_ARGUMENT for each of these causes.
#pragma once

#include "absl/status/status.h"
#include "absl/strings/cord.h"

namespace genpin {

enum class TowerFault : char {
  kError = 'e',      // an operator failed or crashed, or the request does not fit the inputs
  kOverLimit = 'l',  // the run needed more time or memory than any run gets
  kNotFinite = 'n',
};

inline constexpr std::string_view kTowerFaultPayload = "genpin/tower-fault";

inline absl::Status WithFault(absl::Status status, TowerFault fault) {
  status.SetPayload(kTowerFaultPayload, absl::Cord(std::string(1, static_cast<char>(fault))));
  return status;
}

// `status` must be an INVALID_ARGUMENT that came straight from a Tower.
inline TowerFault FaultOf(const absl::Status& status) {
  const auto payload = status.GetPayload(kTowerFaultPayload);
  return payload ? static_cast<TowerFault>((*payload)[0]) : TowerFault::kError;
}

}  // namespace genpin
