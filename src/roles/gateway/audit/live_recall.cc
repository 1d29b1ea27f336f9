#include "roles/gateway/audit/live_recall.h"

#include "base/metrics.h"

namespace genpin {

LiveRecall::LiveRecall(prometheus::Registry& registry)
    : mean_(GaugeFamily(registry, "genpin_live_recall", "Mean recall of the last audited answers.")),
      worst_(
          GaugeFamily(registry, "genpin_live_recall_worst", "Lowest recall of the last audited answers.")) {}

void LiveRecall::Set(uint64_t generation, double mean, double worst, Instant now) {
  const absl::MutexLock lock(mutex_);
  mean_.Add({}).Set(mean);
  worst_.Add({}).Set(worst);
  generation_ = generation;
  measured_ = now;
}

std::optional<double> LiveRecall::Current(Instant now) {
  const absl::MutexLock lock(mutex_);
  if (generation_ == 0) return std::nullopt;
  if (generation_ >= serving_ && now - measured_ < kLife) return mean_.Add({}).Value();
  generation_ = 0;
  mean_.Remove(&mean_.Add({}));
  worst_.Remove(&worst_.Add({}));
  return std::nullopt;
}

}  // namespace genpin
