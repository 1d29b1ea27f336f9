#pragma once

#include <atomic>
#include <cstdint>
#include <optional>

#include "absl/synchronization/mutex.h"
#include "base/clock.h"
#include "prometheus/gauge.h"
#include "prometheus/registry.h"

namespace genpin {

// The last audit's figures. Their series exist only while they are recent and of the generation being
// served, so that "not measured" reads neither as zero nor as good news. Thread-safe.
class LiveRecall {
 public:
  static constexpr Duration kLife = std::chrono::minutes(2);

  explicit LiveRecall(prometheus::Registry& registry);

  void Set(uint64_t generation, double mean, double worst, Instant now);

  void NoteServing(uint64_t generation) { serving_.store(generation, std::memory_order_relaxed); }

  // The mean, if it still holds. Otherwise this withdraws the series.
  std::optional<double> Current(Instant now);

 private:
  prometheus::Family<prometheus::Gauge>& mean_;
  prometheus::Family<prometheus::Gauge>& worst_;
  std::atomic<uint64_t> serving_ = 0;
  absl::Mutex mutex_;
  uint64_t generation_ ABSL_GUARDED_BY(mutex_) = 0;  // 0 while there are no figures
  Instant measured_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
