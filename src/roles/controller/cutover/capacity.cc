#include "roles/controller/cutover/capacity.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <string_view>

namespace genpin {
namespace {

double CoresOfMachine(const std::set<const pb::NodeStatus*>& nodes) {
  std::set<uint32_t> cpus;
  std::set<uint64_t> cgroups;
  size_t most_of_one = 0;  // --cores may claim more than the node can see
  double allowed = 0;
  for (const pb::NodeStatus* node : nodes) {
    const pb::CpuShare& share = node->cpu();
    cpus.insert(share.cpus().begin(), share.cpus().end());
    most_of_one = std::max<size_t>(most_of_one, node->member().cores());
    if (share.cgroup() == 0 || cgroups.insert(share.cgroup()).second)
      allowed += share.limit() > 0 ? share.limit() : node->member().cores();
  }
  return std::min(allowed, static_cast<double>(std::max(cpus.size(), most_of_one)));
}

}  // namespace

double Cores(std::span<const Group> groups) {
  std::map<std::string_view, std::set<const pb::NodeStatus*>> machines;
  for (const pb::NodeStatus* node : groups | std::views::join) machines[node->member().host()].insert(node);
  double cores = 0;
  for (const auto& [host, nodes] : machines) cores += CoresOfMachine(nodes);
  return cores;
}

}  // namespace genpin
