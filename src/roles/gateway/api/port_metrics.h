#pragma once

#include "absl/status/status.h"
#include "io/net/budget.h"
#include "prometheus/counter.h"
#include "prometheus/registry.h"

namespace genpin {

// Counts what a gateway's ports send, and what they refuse by themselves. Thread-safe, and cheap to copy.
class PortMetrics {
 public:
  explicit PortMetrics(prometheus::Registry& registry);

  // A call or a request that never reached the request path.
  void CountRefusal(absl::StatusCode code) const { CountRefusals(code, 1); }
  void CountSent(size_t complete, size_t partial) const;
  // Answers that became refusals on their way out.
  void CountUnsent(absl::StatusCode code, size_t answers) const;
  void CountEviction(net::Eviction why) const;
  void Show(const net::Budget& budget) const;

 private:
  void CountRefusals(absl::StatusCode code, size_t count) const;

  prometheus::Registry* registry_;
  prometheus::Counter* complete_;
  prometheus::Counter* partial_;
};

// Adds the counter of requests with that outcome, or finds it.
prometheus::Counter& RequestCounter(prometheus::Registry& registry, const char* outcome);

}  // namespace genpin
