#include "roles/controller/placement/gateway_ranks.h"

#include <algorithm>
#include <map>
#include <string_view>
#include <utility>
#include <vector>

namespace genpin {

void RankGateways(const Group& gateways, Plans& plans) {
  std::map<std::string_view, Group> zones;
  for (const pb::NodeStatus* gateway : gateways) zones[gateway->member().zone()].push_back(gateway);
  std::vector<std::pair<double, pb::NodePlan*>> places;
  for (const auto& [zone, members] : zones) {
    for (size_t index = 0; index < members.size(); ++index) {
      places.emplace_back((static_cast<double>(index) + 0.5) / static_cast<double>(members.size()),
                          &plans.at(members[index]->member().name()));
    }
  }
  std::ranges::stable_sort(places, {}, [](const auto& place) { return place.first; });
  for (uint32_t rank = 0; rank < places.size(); ++rank) {
    places[rank].second->mutable_rank()->set_rank(rank);
    places[rank].second->mutable_rank()->set_gateways(places.size());
  }
}

}  // namespace genpin
