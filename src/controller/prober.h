#pragma once

#include "absl/status/statusor.h"
#include "controller/rollout_driver.h"
#include "security/security.h"

namespace genpin {

// Probes through the nodes' Peer service.
absl::StatusOr<Prober> MakeProber(const Security& security);

}  // namespace genpin
