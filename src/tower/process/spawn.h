// Starts this program again, as a tower's host.
#pragma once

#include <sys/types.h>

#include "absl/status/statusor.h"
#include "tower/process/pipe.h"

namespace genpin {

// Opens what every host needs, for good: the runners' pool, and this program's libraries. So a server that
// calls it at its start can start hosts after an upgrade has removed or replaced its package.
absl::Status PrepareForTowerHosts();

// The host has `input`, and none of this process's other descriptors or of the secrets in its environment.
absl::StatusOr<pid_t> SpawnTowerHost(const Pipe& input);

// UNAVAILABLE, for an errno.
absl::Status NoProcess(int error);

}  // namespace genpin
