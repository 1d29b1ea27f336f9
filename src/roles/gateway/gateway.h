// The gateway role: takes requests from clients, and answers each from one generation.
#pragma once

#include <memory>

#include "absl/status/statusor.h"
#include "roles/node/node.h"

namespace genpin {

class Gateway {
 public:
  // It logs requests that take `slow` or longer.
  static absl::StatusOr<std::unique_ptr<Gateway>> Start(const NodeOptions& options, Duration slow);

  // Drains: every request that has arrived gets its outcome first.
  virtual ~Gateway() = default;

  // Fails its readiness from now on, and goes on serving until it is destroyed. Returns whether it had a
  // generation to serve, without which no balancer needs time to take it out.
  virtual bool AnnounceStop() = 0;
};

}  // namespace genpin
