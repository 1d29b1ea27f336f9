#include "roles/gateway/api/port_metrics.h"

#include <array>

#include "base/metrics.h"

namespace genpin {
namespace {

auto& Evictions(prometheus::Registry& registry) {
  return CounterFamily(registry, "genpin_evicted_connections_total",
                       "Clients' connections closed to protect the others, by reason.");
}

auto& UnsentAnswers(prometheus::Registry& registry) {
  return Counter(registry, "genpin_unsent_answers_total",
                 "Answers that became refusals, for being late, unread or abandoned.");
}

constexpr std::array kReasons = {"memory", "connections", "unread_frames"};

}  // namespace

prometheus::Counter& RequestCounter(prometheus::Registry& registry, const char* outcome) {
  return CounterFamily(registry, "genpin_requests_total", "Requests, by outcome.")
      .Add({{"outcome", outcome}});
}

PortMetrics::PortMetrics(prometheus::Registry& registry)
    : registry_(&registry),
      complete_(&RequestCounter(registry, "complete")),
      partial_(&RequestCounter(registry, "partial")) {}

void PortMetrics::CountRefusals(absl::StatusCode code, size_t count) const {
  CounterFamily(*registry_, "genpin_refusals_total", "Refused requests, by gRPC status code.")
      .Add({{"code", absl::StatusCodeToString(code)}})
      .Increment(static_cast<double>(count));
  RequestCounter(*registry_, "refused").Increment(static_cast<double>(count));
}

void PortMetrics::CountSent(size_t complete, size_t partial) const {
  if (complete > 0) complete_->Increment(static_cast<double>(complete));
  if (partial > 0) partial_->Increment(static_cast<double>(partial));
}

void PortMetrics::CountUnsent(absl::StatusCode code, size_t answers) const {
  CountRefusals(code, answers);
  UnsentAnswers(*registry_).Increment(static_cast<double>(answers));
}

void PortMetrics::CountEviction(net::Eviction why) const {
  Evictions(*registry_).Add({{"reason", kReasons.at(static_cast<size_t>(why))}}).Increment();
}

void PortMetrics::Show(const net::Budget& budget) const {
  // A rate needs the zero before the first count.
  UnsentAnswers(*registry_);
  for (const char* reason : kReasons) Evictions(*registry_).Add({{"reason", reason}});
  Gauge(*registry_, "genpin_client_connections", "Open connections on the gRPC and HTTP ports.")
      .Set(static_cast<double>(budget.connections()));
  Gauge(*registry_, "genpin_client_memory_bytes", "Memory held for clients' requests and answers.")
      .Set(static_cast<double>(budget.bytes() + budget.uploads().bytes()));
}

}  // namespace genpin
