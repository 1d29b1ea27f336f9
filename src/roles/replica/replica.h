// The replica role: holds shards of up to two generations, and scans them for gateways.
#pragma once

#include <memory>

#include "absl/status/statusor.h"
#include "roles/node/node.h"

namespace genpin {

class Replica {
 public:
  static absl::StatusOr<std::unique_ptr<Replica>> Start(const NodeOptions& options);

  // Drains: gateways move to the other copies first.
  virtual ~Replica() = default;
};

}  // namespace genpin
