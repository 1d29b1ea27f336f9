#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "absl/status/status.h"
#include "prometheus/counter.h"
#include "prometheus/gauge.h"
#include "prometheus/registry.h"
#include "roles/gateway/audit/live_recall.h"
#include "roles/gateway/metrics/model_metrics.h"
#include "roles/gateway/metrics/outcome_rates.h"
#include "roles/gateway/metrics/request_timing.h"
#include "roles/gateway/metrics/tail_shares.h"
#include "roles/gateway/overload/admission.h"
#include "roles/node/latency_metric.h"
#include "search/plan/setback.h"

namespace genpin {

// Where a group of requests spends its time, in order. A further round repeats all but the first.
enum class Step : uint8_t { kGather, kPlan, kShards, kMerge };

// The state of one class's load control.
class LoadGauges {
 public:
  LoadGauges(prometheus::Registry& registry, const char* work_class);
  void Show(const Admission::Class& state, Duration in_ports);

 private:
  prometheus::Gauge& window_;
  prometheus::Gauge& held_;
  prometheus::Gauge& queueing_;
  prometheus::Gauge& overloaded_;
};

// Thread-safe. The registry must outlive it.
class GatewayMetrics {
  // First, as the counters below are made from them.
  prometheus::Family<prometheus::Counter>& refusals_;
  prometheus::Family<prometheus::Counter>& frames_;
  std::array<prometheus::Histogram*, 4> steps_{};
  std::array<prometheus::Counter*, kSetbackNames.size()> later_rounds_{};
  prometheus::Gauge& replica_latency_;
  prometheus::Family<prometheus::Gauge>& replicas_;
  OutcomeRates rates_;

 public:
  explicit GatewayMetrics(prometheus::Registry& registry);

  void Time(Step step, Duration took);
  // `why` stands for all `count` of them, which have its code.
  // These two are as in OutcomeRates.
  void CountRouted(const std::string& route) { rates_.CountRouted(route); }
  void CountRefusals(const absl::Status& why, size_t count, std::string_view model = "");
  // How many queries go round again for each Setback.
  void CountSetbacks(std::span<const uint32_t, kSetbackNames.size()> queries);
  void NoteReplicas(Duration latency, double late, double silent);
  void Show(const Admission& admission);
  LoadReport Report(Instant now = BootClock::now());

  const prometheus::Counter& partial;  // the ports count answers, as they send them
  prometheus::Counter& refused;
  LatencyMetric latency;
  prometheus::Counter& rounds;
  prometheus::Counter& restarts;
  prometheus::Counter& first_frames;
  prometheus::Counter& hedge_frames;
  prometheus::Counter& failover_frames;
  prometheus::Counter& audited;
  prometheus::Counter& answers_under_floor;
  LiveRecall live_recall;
  ModelMetrics models;
  TailShares tail;
  RequestTimings timings;
  LoadGauges ordinary;
  LoadGauges costly;
};

}  // namespace genpin
