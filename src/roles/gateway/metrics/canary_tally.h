#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>

#include "absl/synchronization/mutex.h"
#include "base/clock.h"
#include "genpin/internal/control.pb.h"
#include "prometheus/counter.h"
#include "prometheus/histogram.h"
#include "prometheus/registry.h"

namespace genpin {

// What becomes of the requests that one side of a canary is given. Thread-safe.
class ArmTally {
 public:
  ArmTally(prometheus::Registry& registry, const prometheus::Labels& labels);

  void Answered(Duration took, bool partial);
  void Failed() { failed_.Increment(); }
  pb::ArmCounts Counts() const;

 private:
  prometheus::Histogram& latency_;
  prometheus::Counter& partial_;
  prometheus::Counter& failed_;
};

// Both sides, for the metrics and for the controller's verdict. Thread-safe.
class CanaryTally {
 public:
  CanaryTally(prometheus::Registry& registry, const std::string& model)
      : canary(registry, {{"model", model}, {"arm", "canary"}}),
        stable(registry, {{"model", model}, {"arm", "stable"}}) {}

  // Call before counting. A higher id begins a new report.
  void Follow(uint64_t generation);
  // The floor has taken a request that the canary refused for good.
  void FailedAlone(std::string_view why);
  pb::CanaryReport Report() const;

  ArmTally canary;
  ArmTally stable;

 private:
  pb::CanaryReport Totals() const;

  std::atomic<uint64_t> generation_ = 0;
  mutable absl::Mutex mutex_;
  pb::CanaryReport offset_ ABSL_GUARDED_BY(mutex_);  // the report, less the totals
};

}  // namespace genpin
