#pragma once

#include "prometheus/counter.h"
#include "prometheus/gauge.h"
#include "prometheus/registry.h"

namespace genpin {

// The registry owns them. Gauges are set at each heartbeat.
struct NodeMetrics {
  explicit NodeMetrics(prometheus::Registry& registry, bool gateway);

  prometheus::Gauge& floor;
  prometheus::Gauge& resident;
  prometheus::Gauge& memory;
  prometheus::Gauge& memory_limit;
  prometheus::Gauge& etcd_reachable;
  prometheus::Gauge* permit_held;     // null on a replica
  prometheus::Gauge* takedown_lease;  // likewise
  prometheus::Counter& bytes_from_store;
  prometheus::Counter& bytes_from_peers;
  prometheus::Counter& loads;
  prometheus::Counter& load_failures;
  prometheus::Counter& damaged_files;
  prometheus::Gauge& last_damage;
};

}  // namespace genpin
