#include "roles/node/latency_metric.h"

#include <algorithm>
#include <array>
#include <utility>

namespace genpin {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr std::array kBounds = {0.001, 0.002, 0.004, 0.007, 0.01, 0.015, 0.02, 0.025,
                                0.03,  0.04,  0.06,  0.1,   0.25, 0.5,   1.0};

// Interpolates within a bucket, as Prometheus does.
double P99Seconds(const std::vector<uint64_t>& cumulative) {
  const double rank = 0.99 * static_cast<double>(cumulative.back());
  double bound = 0;
  double below = 0;
  for (size_t i = 0; i < kBounds.size() && rank > 0; ++i) {
    const auto count = static_cast<double>(cumulative[i]);
    if (count >= rank) return bound + (kBounds[i] - bound) * (rank - below) / (count - below);
    bound = kBounds[i];
    below = count;
  }
  return bound;
}

}  // namespace

prometheus::Histogram::BucketBoundaries LatencyBounds() { return {kBounds.begin(), kBounds.end()}; }

LatencyTally::LatencyTally() : counts_(kBounds.size() + 1) {}

void LatencyTally::Add(Duration latency, size_t requests) {
  const double seconds = Seconds(latency).count();
  counts_[std::ranges::lower_bound(kBounds, seconds) - kBounds.begin()] += static_cast<double>(requests);
  total_seconds_ += seconds * static_cast<double>(requests);
}

LatencyMetric::LatencyMetric(prometheus::Registry& registry, const std::string& name, const std::string& help,
                             const prometheus::Labels& labels)
    : histogram_(
          prometheus::BuildHistogram().Name(name).Help(help).Register(registry).Add(labels, LatencyBounds())),
      reported_counts_(kBounds.size() + 1) {}

void LatencyMetric::Add(const LatencyTally& tally) {
  histogram_.ObserveMultiple(tally.counts_, tally.total_seconds_);
}

LoadReport LatencyMetric::Recent(Instant now) {
  const Instant last = reported_at();
  return Until(now - last < std::chrono::seconds(1) ? last : now);
}

Instant LatencyMetric::reported_at() {
  const absl::MutexLock lock(mutex_);
  return reported_at_;
}

LoadReport LatencyMetric::Until(Instant end) {
  const absl::MutexLock lock(mutex_);
  if (end <= reported_at_) return report_;
  const auto buckets = histogram_.Collect().histogram.bucket;
  std::vector<uint64_t> recent(buckets.size());
  for (size_t i = 0; i < buckets.size(); ++i) {
    recent[i] = buckets[i].cumulative_count - std::exchange(reported_counts_[i], buckets[i].cumulative_count);
  }
  const Seconds elapsed = end - std::exchange(reported_at_, end);
  report_ = {.requests_per_second = static_cast<double>(recent.back()) / elapsed.count(),
             .p99_ms = 1000 * P99Seconds(recent)};
  return report_;
}

}  // namespace genpin
