#include "commands/load/tally.h"

#include <algorithm>

#include "absl/log/check.h"
#include "absl/status/status.h"
#include "hdr/hdr_histogram.h"

namespace genpin {
namespace {

constexpr int64_t kSecondNs = 1'000'000'000;
constexpr int64_t kTargetNs = 40'000'000;
constexpr int64_t kLongestUs = 600'000'000;
constexpr size_t kWindowSeconds = 10;

}  // namespace

Tally::Period::Period() : latency_us(nullptr, hdr_close) {
  hdr_histogram* histogram = nullptr;
  // Two digits take 24 KB for each second of the run, and round up by less than 1%.
  CHECK_EQ(hdr_init(1, kLongestUs, 2, &histogram), 0);
  latency_us.reset(histogram);
}

void Tally::Period::Add(const Period& other) {
  sent += other.sent;
  complete += other.complete;
  partial += other.partial;
  late += other.late;
  hdr_add(latency_us.get(), other.latency_us.get());
}

bool Tally::Period::MeetsTarget() const { return (complete - late) * 100 >= sent * 99; }

double Tally::Period::PercentileMs(double percentile) const {
  return static_cast<double>(hdr_value_at_percentile(latency_us.get(), percentile)) / 1000;
}

pb::LoadPeriod Tally::Period::Report(size_t start_second) const {
  pb::LoadPeriod report;
  report.set_start_s(start_second);
  report.set_sent(sent);
  report.set_complete(complete);
  report.set_partial(partial);
  report.set_refused(sent - complete - partial);
  report.set_late(late);
  report.set_p99_ms(PercentileMs(99));
  return report;
}

void Tally::Add(const Event& event) {
  const size_t second = (event.sent_ns - start_ns_) / kSecondNs;
  if (second >= seconds_.size()) seconds_.resize(second + 1);
  Period& period = seconds_[second];
  ++period.sent;
  const int64_t latency_ns = event.received_ns - event.sent_ns;
  hdr_record_value((event.code == 0 ? period : refusals_).latency_us.get(),
                   std::clamp<int64_t>(latency_ns / 1000, 1, kLongestUs));
  if (event.code != 0) {
    ++by_code_[event.code < by_code_.size() ? event.code : static_cast<size_t>(absl::StatusCode::kUnknown)];
    return;
  }
  if (event.partial != 0) {
    ++period.partial;
  } else {
    ++period.complete;
    if (latency_ns > kTargetNs) ++period.late;
  }
}

Tally::Period Tally::Sum(size_t first_second, size_t count) const {
  Period sum;
  const size_t end = std::min(first_second + count, seconds_.size());
  for (size_t second = first_second; second < end; ++second) sum.Add(seconds_[second]);
  return sum;
}

pb::LoadSummary Tally::Summary() const {
  const Period all = Sum(0, seconds_.size());
  pb::LoadSummary summary;
  summary.set_sent(all.sent);
  summary.set_complete(all.complete);
  summary.set_partial(all.partial);
  summary.set_refused(all.sent - all.complete - all.partial);
  summary.set_late(all.late);
  summary.set_p50_ms(all.PercentileMs(50));
  summary.set_p99_ms(all.PercentileMs(99));
  summary.set_p999_ms(all.PercentileMs(99.9));
  summary.set_max_ms(all.PercentileMs(100));
  summary.set_refusal_p99_ms(refusals_.PercentileMs(99));
  for (size_t code = 0; code < by_code_.size(); ++code) {
    if (by_code_[code] == 0) continue;
    (*summary.mutable_refusals())[absl::StatusCodeToString(static_cast<absl::StatusCode>(code))] =
        by_code_[code];
  }

  bool sustained = all.sent > 0 && all.complete * 1000 >= all.sent * 999;
  for (size_t second = 0; second < seconds_.size(); ++second) {
    *summary.add_seconds() = seconds_[second].Report(second);
    summary.set_worst_second_p99_ms(
        std::max(summary.worst_second_p99_ms(), seconds_[second].PercentileMs(99)));
    const Period window = Sum(second, kWindowSeconds);
    if (second % kWindowSeconds == 0) *summary.add_windows() = window.Report(second);
    // A run shorter than a window counts as one.
    if (second > 0 && second + kWindowSeconds > seconds_.size()) continue;
    sustained &= window.MeetsTarget();
    summary.set_worst_window_p99_ms(std::max(summary.worst_window_p99_ms(), window.PercentileMs(99)));
  }
  summary.set_sustained(sustained);
  return summary;
}

}  // namespace genpin
