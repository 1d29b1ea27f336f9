#include "roles/gateway/metrics/metrics.h"

#include <algorithm>

#include "base/metrics.h"
#include "roles/gateway/api/port_metrics.h"

namespace genpin {

LoadGauges::LoadGauges(prometheus::Registry& registry, const char* work_class)
    : window_(GaugeFamily(registry, "genpin_admission_window", "The most work that may be in flight.")
                  .Add({{"class", work_class}})),
      held_(GaugeFamily(registry, "genpin_admission_waiting", "Work that is admitted and has not started.")
                .Add({{"class", work_class}})),
      queueing_(GaugeFamily(registry, "genpin_queueing_seconds", "The queueing delay that steers the window.")
                    .Add({{"class", work_class}})),
      overloaded_(
          GaugeFamily(registry, "genpin_overloaded", "1 while work that finds the window full is refused.")
              .Add({{"class", work_class}})) {}

void LoadGauges::Show(const Admission::Class& state, Duration in_ports) {
  window_.Set(state.window);
  held_.Set(static_cast<double>(state.held));
  queueing_.Set(std::chrono::duration<double>(state.queueing + in_ports).count());
  overloaded_.Set(state.refusing_for > 0 ? 1 : 0);
}

GatewayMetrics::GatewayMetrics(prometheus::Registry& registry)
    : refusals_(CounterFamily(registry, "genpin_refusals_total", "Refused requests, by gRPC status code.")),
      frames_(CounterFamily(registry, "genpin_frames_total", "Search frames sent to replicas, by reason.")),
      replica_latency_(Gauge(registry, "genpin_replica_latency_seconds",
                             "How long a frame may take before it is hedged.")),
      replicas_(
          GaugeFamily(registry, "genpin_avoided_replicas", "Replicas that are behind or silent, by reason.")),
      partial(RequestCounter(registry, "partial")),
      refused(RequestCounter(registry, "refused")),
      latency(registry, "genpin_request_seconds", "Time from a request's arrival to its answer."),
      rounds(Counter(registry, "genpin_rounds_total", "Rounds of search, each for a group of requests.")),
      restarts(Counter(registry, "genpin_restarts_total",
                       "Requests started again because their generation was retired.")),
      first_frames(frames_.Add({{"reason", "first"}})),
      hedge_frames(frames_.Add({{"reason", "hedge"}})),
      failover_frames(frames_.Add({{"reason", "failover"}})),
      audited(Counter(registry, "genpin_audited_total", "Answers compared with an exact search.")),
      answers_under_floor(
          Counter(registry, "genpin_answers_under_floor_total",
                  "Audited answers under the recall floor, or in a window under --mean-recall.")),
      live_recall(registry),
      models(registry),
      tail(registry),
      ordinary(registry, "ordinary"),
      costly(registry, "costly") {
  auto& family = prometheus::BuildHistogram()
                     .Name("genpin_step_seconds")
                     .Help("Time that a group of requests spent in each step.")
                     .Register(registry);
  std::ranges::transform(std::array{"gather", "plan", "shards", "merge"}, steps_.begin(),
                         [&](const char* name) { return &family.Add({{"step", name}}, LatencyBounds()); });
  auto& later = CounterFamily(registry, "genpin_later_round_requests_total",
                              "Requests that went into a further round of search, by cause.");
  std::ranges::transform(kSetbackNames, later_rounds_.begin(),
                         [&](const char* name) { return &later.Add({{"cause", name}}); });
}

void GatewayMetrics::CountSetbacks(std::span<const uint32_t, kSetbackNames.size()> queries) {
  for (size_t i = 0; i < queries.size(); ++i) later_rounds_[i]->Increment(queries[i]);
}

void GatewayMetrics::Time(Step step, Duration took) {
  steps_[static_cast<size_t>(step)]->Observe(std::chrono::duration<double>(took).count());
}

void GatewayMetrics::CountRefusals(const absl::Status& why, size_t count, std::string_view model) {
  rates_.CountRefusals(why, count, model);
  refused.Increment(static_cast<double>(count));
  refusals_.Add({{"code", absl::StatusCodeToString(why.code())}}).Increment(static_cast<double>(count));
}

void GatewayMetrics::NoteReplicas(Duration latency, double late, double silent) {
  replica_latency_.Set(std::chrono::duration<double>(latency).count());
  replicas_.Add({{"reason", "late"}}).Set(late);
  replicas_.Add({{"reason", "silent"}}).Set(silent);
}

void GatewayMetrics::Show(const Admission& admission) {
  ordinary.Show(admission.ordinary(), admission.in_ports());
  costly.Show(admission.costly(), admission.in_ports());
}

LoadReport GatewayMetrics::Report(Instant now) {
  LoadReport report = latency.Recent(now);
  report.live_recall = live_recall.Current(now);
  report.answers_under_floor = static_cast<uint64_t>(answers_under_floor.Value());
  report.models = models.Report(latency.reported_at());
  rates_.Report(partial.Value(), now, report);
  return report;
}

}  // namespace genpin
