#include "roles/gateway/api/port_metrics.h"

#include <array>

#include "base/metrics.h"

namespace genpin {
namespace {

auto& Evictions(prometheus::Registry& registry) {
  return CounterFamily(registry, "genpin_evicted_connections_total",
                       "Clients' connections closed to protect the others, by reason.");
}

auto& Unsent(prometheus::Registry& registry) {
  return Counter(registry, "genpin_unsent_answers_total",
                 "Answers that became refusals, for being late or unread.");
}

void CountByCode(prometheus::Registry& registry, absl::StatusCode code, size_t count) {
  CounterFamily(registry, "genpin_refusals_total", "Refused requests, by gRPC status code.")
      .Add({{"code", absl::StatusCodeToString(code)}})
      .Increment(static_cast<double>(count));
}

constexpr std::array kReasons = {"memory", "connections", "unread_frames"};

}  // namespace

void PortMetrics::CountRefusal(absl::StatusCode code) const {
  CountByCode(*registry_, code, 1);
  CounterFamily(*registry_, "genpin_requests_total", "Requests, by outcome.")
      .Add({{"outcome", "refused"}})
      .Increment();
}

void PortMetrics::CountUnsent(absl::StatusCode code, size_t answers) const {
  CountByCode(*registry_, code, answers);
  Unsent(*registry_).Increment(static_cast<double>(answers));
}

void PortMetrics::CountEviction(net::Eviction why) const {
  Evictions(*registry_).Add({{"reason", kReasons.at(static_cast<size_t>(why))}}).Increment();
}

void PortMetrics::Show(const net::Budget& budget) const {
  // A rate needs the zero before the first count.
  Unsent(*registry_);
  for (const char* reason : kReasons) Evictions(*registry_).Add({{"reason", reason}});
  Gauge(*registry_, "genpin_client_connections", "Open connections on the gRPC and HTTP ports.")
      .Set(static_cast<double>(budget.connections()));
  Gauge(*registry_, "genpin_client_memory_bytes", "Memory held for clients' requests and answers.")
      .Set(static_cast<double>(budget.bytes()));
}

}  // namespace genpin
