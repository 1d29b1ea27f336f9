#include "rollout/record/fleet/reach.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <vector>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "rollout/record/fleet/aperture.h"

namespace genpin {
namespace {

std::pair<uint32_t, uint32_t> SetOf(const pb::NodeStatus& replica) {
  for (const pb::Assignment::Layout& layout : replica.member().assignment().layouts()) {
    if (!layout.shards().empty()) return {layout.shard_count(), layout.shards(0)};
  }
  return {};
}

}  // namespace

Reach::Reach(const LiveNodes& nodes, const pb::ClusterConfig& config) {
  for (const pb::NodeStatus& node : std::views::values(nodes)) {
    if (!BelongsTo(node, config) || node.member().draining()) continue;
    ++(IsGateway(node) ? gateways_ : addresses_[node.member().address()]);
    if (!IsGateway(node)) ++owners_[SetOf(node)];
    for (const uint64_t incarnation : node.unreached()) reports_[incarnation].insert(&node);
  }
}

// A connection to such an address succeeds, but to one of them only.
bool Reach::SharesAddress(const pb::NodeStatus& replica) const {
  const auto found = addresses_.find(replica.member().address());
  return !IsGateway(replica) && found != addresses_.end() && !found->first.empty() && found->second > 1;
}

int Reach::Failing(const pb::NodeStatus& replica) const {
  if (SharesAddress(replica)) return gateways_;
  const auto found = reports_.find(replica.member().incarnation());
  return found == reports_.end() ? 0 : static_cast<int>(found->second.size());
}

int Reach::Trying(const pb::NodeStatus& replica) const {
  const auto found = owners_.find(SetOf(replica));
  const uint32_t usual = GatewaysOfACopy(found == owners_.end() ? 0 : found->second, gateways_);
  return std::max(static_cast<int>(usual), std::min(Failing(replica), gateways_));
}

bool Reach::Covers(const pb::NodeStatus& successor, const pb::NodeStatus& replaced) const {
  if (!AnyFails(successor)) return true;
  const auto lost = reports_.find(replaced.member().incarnation());
  return !SharesAddress(successor) && lost != reports_.end() &&
         std::ranges::includes(lost->second, reports_.at(successor.member().incarnation()));
}

std::string Reach::Problem(const pb::NodeStatus& replica) const {
  const std::string& address = replica.member().address();
  if (SharesAddress(replica))
    return absl::StrFormat("another replica advertises %s too; correct --advertise", address);
  if (!AnyFails(replica)) return "";
  return absl::StrFormat(
      "%d of %d gateways cannot connect to %s; check that it runs, its --advertise and the firewall",
      Failing(replica), Trying(replica), address);
}

std::vector<std::string> Reach::ProblemsByZone(const Group& replicas) const {
  struct Cut {
    std::set<std::string_view> gateways;
    std::set<std::string_view> replicas;
  };
  std::map<std::pair<std::string_view, std::string_view>, Cut> cuts;
  for (const pb::NodeStatus* replica : replicas) {
    const auto found = reports_.find(replica->member().incarnation());
    if (found == reports_.end()) continue;
    for (const pb::NodeStatus* gateway : found->second) {
      Cut& cut = cuts[{gateway->member().zone(), replica->member().zone()}];
      cut.gateways.insert(gateway->member().name());
      cut.replicas.insert(replica->member().name());
    }
  }
  const auto some = [](const std::set<std::string_view>& names, std::string_view zone) {
    return absl::StrCat(*names.begin(),
                        names.size() > 1 ? absl::StrCat(" and ", names.size() - 1, " more") : "",
                        zone.empty() ? "" : " of zone ", zone);
  };
  std::multimap<size_t, std::string, std::greater<>> lines;
  for (const auto& [zones, cut] : cuts) {
    lines.emplace(
        cut.gateways.size() * cut.replicas.size(),
        absl::StrCat(some(cut.gateways, zones.first), " cannot connect to ", some(cut.replicas, zones.second),
                     "; check the network, --advertise and the firewall"));
  }
  return {std::views::values(lines).begin(), std::views::values(lines).end()};
}

LiveNodes InReach(LiveNodes nodes, const pb::ClusterConfig& config) {
  std::vector<std::string> lost;
  const Reach reach(nodes, config);
  for (const auto& [name, node] : nodes) {
    if (reach.MostFail(node)) lost.push_back(name);
  }
  for (const std::string& name : lost) nodes.erase(name);
  return nodes;
}

}  // namespace genpin
