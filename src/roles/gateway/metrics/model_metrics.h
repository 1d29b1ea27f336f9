#pragma once

#include <atomic>
#include <map>

#include "absl/synchronization/mutex.h"
#include "roles/gateway/metrics/attribute_use.h"
#include "roles/gateway/metrics/canary_tally.h"
#include "roles/node/latency_metric.h"

namespace genpin {

// What a gateway counts for one model.
struct ModelTally {
  ModelTally(prometheus::Registry& registry, const ModelName& model);

  const ModelName name;
  LatencyMetric latency;
  prometheus::Counter& refused;
  CanaryTally canary;
  AttributeUse attribute_use;
};

// Thread-safe. The registry must outlive it.
class ModelMetrics {
 public:
  explicit ModelMetrics(prometheus::Registry& registry) : registry_(registry), first_(registry, {}) {}

  // It lives as long as this does.
  ModelTally& Of(const ModelName& model) { return model.is_default() ? first_ : OfAnother(model); }
  // Whether a request has ever been for another model than `default`.
  bool several() const { return several_.load(std::memory_order_relaxed); }
  std::map<ModelName, ModelLoad> Report(Instant until);

 private:
  ModelTally& OfAnother(const ModelName& model);

  prometheus::Registry& registry_;
  ModelTally first_;
  std::atomic<bool> several_ = false;
  absl::Mutex mutex_;
  std::map<ModelName, ModelTally> others_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace genpin
