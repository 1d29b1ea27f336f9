#include "roles/controller/capacity.h"

#include <algorithm>
#include <ranges>
#include <span>

#include "absl/container/flat_hash_map.h"
#include "absl/strings/str_format.h"

namespace genpin {
namespace {

// The estimate leaves out the network and the merge, and queues grow well before all cores are busy.
constexpr double kUsableShare = 0.7;
// Two publishes of like models measure this far apart.
constexpr double kNoise = 1.25;

// Nodes on one host share its cores.
double Cores(std::span<const Group> groups) {
  absl::flat_hash_map<std::string_view, uint32_t> by_host;
  for (const pb::NodeStatus* node : groups | std::views::join) {
    uint32_t& cores = by_host[node->member().host()];
    cores = std::max(cores, node->cores());
  }
  double total = 0;
  for (const auto& [host, cores] : by_host) total += cores;
  return total;
}

}  // namespace

RequestCost CostOf(const pb::Manifest& manifest) {
  return {.gateway_us = manifest.tower_cpu_us() + manifest.calibration().gateway_cpu_us(),
          .replica_us = manifest.calibration().replica_cpu_us()};
}

double RequestRate(const std::vector<Group>& groups) {
  double rate = 0;
  for (const pb::NodeStatus* gateway : groups.back()) rate += gateway->requests_per_second();
  return rate;
}

std::string ExcessCost(const CostChange& cost, const std::vector<Group>& groups) {
  struct Pool {
    const char* name;
    std::span<const Group> groups;
    double serving_us;
    double staged_us;
  };
  const auto& [serving, staged] = cost;
  const std::span<const Group> all(groups);
  const double rate = RequestRate(groups);
  for (const Pool& pool : {
           Pool{"replicas", all.first(all.size() - 1), serving.replica_us, staged.replica_us},
           Pool{"gateways", all.last(1), serving.gateway_us, staged.gateway_us},
           Pool{"machines", all, serving.gateway_us + serving.replica_us,
                staged.gateway_us + staged.replica_us},
       }) {
    const double needed = rate * pool.staged_us * 1e-6 / kUsableShare;
    const double cores = Cores(pool.groups);
    if (pool.staged_us <= pool.serving_us * kNoise || needed <= cores) continue;
    return absl::StrFormat(
        "costs the %s %.0f us a request instead of %.0f, so %.0f requests/s would need %.0f cores, and they "
        "have %.0f",
        pool.name, pool.staged_us, pool.serving_us, rate, needed, cores);
  }
  return "";
}

}  // namespace genpin
