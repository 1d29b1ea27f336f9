#pragma once

#include "absl/status/status.h"
#include "io/net/budget.h"
#include "prometheus/registry.h"

namespace genpin {

// Counts what a gateway's ports refuse by themselves. Thread-safe, and cheap to copy.
class PortMetrics {
 public:
  explicit PortMetrics(prometheus::Registry& registry) : registry_(&registry) {}

  // A call or a request that never reached the request path.
  void CountRefusal(absl::StatusCode code) const;
  // Answers that the request path has counted, and that became refusals on their way out.
  void CountUnsent(absl::StatusCode code, size_t answers) const;
  void CountEviction(net::Eviction why) const;
  void Show(const net::Budget& budget) const;

 private:
  prometheus::Registry* registry_;
};

}  // namespace genpin
