#include "roles/gateway/metrics/canary_tally.h"

#include <cmath>

#include "base/metrics.h"
#include "base/text.h"
#include "rollout/record/canary.h"

namespace genpin {
namespace {

constexpr int kBoundsInTime = 5;

prometheus::Histogram::BucketBoundaries Bounds() {
  prometheus::Histogram::BucketBoundaries bounds;
  for (int power = -kBoundsInTime; power < kLateBounds; ++power)
    bounds.push_back(std::ldexp(kLateMs / 1e3, power));
  return bounds;
}

}  // namespace

ArmTally::ArmTally(prometheus::Registry& registry, const prometheus::Labels& labels)
    : latency_(prometheus::BuildHistogram()
                   .Name("genpin_canary_request_seconds")
                   .Help("Time to the answer of requests with a routing key during a canary, by arm.")
                   .Register(registry)
                   .Add(labels, Bounds())),
      partial_(CounterFamily(registry, "genpin_canary_partial_total", "Those answers that were partial.")
                   .Add(labels)),
      failed_(CounterFamily(registry, "genpin_canary_failed_total",
                            "Requests with a routing key that their arm did not answer.")
                  .Add(labels)) {}

void ArmTally::Answered(Duration took, bool partial) {
  latency_.Observe(std::chrono::duration<double>(took).count());
  if (partial) partial_.Increment();
}

pb::ArmCounts ArmTally::Counts() const {
  pb::ArmCounts counts;
  counts.set_partial(partial_.Value());
  counts.set_refused(failed_.Value());
  const prometheus::ClientMetric::Histogram seen = latency_.Collect().histogram;
  counts.set_answered(static_cast<double>(seen.sample_count));
  counts.set_seconds(seen.sample_sum);
  for (int bound = 0; bound < kLateBounds; ++bound)
    counts.add_late(
        static_cast<double>(seen.sample_count - seen.bucket[kBoundsInTime + bound].cumulative_count));
  return counts;
}

void CanaryTally::Follow(uint64_t generation) {
  if (generation <= generation_) return;
  const absl::MutexLock lock(mutex_);
  if (generation <= generation_) return;
  offset_.Clear();
  offset_.set_generation(generation);
  AddCounts(Totals(), offset_, -1);
  generation_ = generation;
}

void CanaryTally::FailedAlone(std::string_view why) {
  const absl::MutexLock lock(mutex_);
  offset_.set_failed_alone(offset_.failed_alone() + 1);
  offset_.set_failure(ValidUtf8(why));
}

pb::CanaryReport CanaryTally::Report() const {
  const absl::MutexLock lock(mutex_);
  pb::CanaryReport report = offset_;
  AddCounts(Totals(), report);
  return report;
}

pb::CanaryReport CanaryTally::Totals() const {
  pb::CanaryReport totals;
  *totals.mutable_canary() = canary.Counts();
  *totals.mutable_stable() = stable.Counts();
  return totals;
}

}  // namespace genpin
