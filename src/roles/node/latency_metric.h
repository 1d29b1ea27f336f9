#pragma once

#include <string>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "base/clock.h"
#include "prometheus/histogram.h"
#include "prometheus/registry.h"
#include "roles/node/node.h"

namespace genpin {

// The buckets of every latency histogram, in seconds.
prometheus::Histogram::BucketBoundaries LatencyBounds();

// Latencies that one thread has seen, to be added to a LatencyMetric under one lock.
class LatencyTally {
 public:
  LatencyTally();
  void Add(Duration latency, size_t requests = 1);

 private:
  friend class LatencyMetric;

  std::vector<double> counts_;
  double total_seconds_ = 0;
};

// A role's latency histogram, which also gives the rate and p99 for its heartbeat. Thread-safe.
class LatencyMetric {
 public:
  LatencyMetric(prometheus::Registry& registry, const std::string& name, const std::string& help,
                const prometheus::Labels& labels = {});

  void Add(const LatencyTally& tally);

  // Covers the time between two calls, of at least a second.
  LoadReport Recent(Instant now = BootClock::now());
  // Where the last report ended. A metric of a part of these requests reports `Until` then, so that the two
  // rates are of the same time.
  Instant reported_at();
  LoadReport Until(Instant end);

 private:
  prometheus::Histogram& histogram_;
  absl::Mutex mutex_;
  Instant reported_at_ = BootClock::now();
  std::vector<uint64_t> reported_counts_;  // cumulative, by bucket
  LoadReport report_;
};

}  // namespace genpin
