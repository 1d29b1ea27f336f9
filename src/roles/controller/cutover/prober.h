#pragma once

#include "absl/status/statusor.h"
#include "io/tls/security.h"
#include "roles/controller/cutover/rollout_driver.h"

namespace genpin {

// Probes through the nodes' Peer service.
absl::StatusOr<Prober> MakeProber(const Security& security);

}  // namespace genpin
