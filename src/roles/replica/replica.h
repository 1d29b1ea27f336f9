// The replica role: holds one shard of up to two generations, and scans it for gateways.
#pragma once

#include <memory>

#include "absl/status/statusor.h"
#include "roles/node/node.h"

namespace genpin {

class Replica {
 public:
  // With `stragglers`, the file "stragglers" in the data directory delays replies (stragglers.h).
  static absl::StatusOr<std::unique_ptr<Replica>> Start(const NodeOptions& options, bool stragglers);

  // Drains: gateways move to the shard's other replicas first.
  virtual ~Replica() = default;
};

}  // namespace genpin
