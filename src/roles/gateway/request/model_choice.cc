#include "roles/gateway/request/model_choice.h"

#include "io/grpc/routing_key.h"
#include "roles/gateway/request/canary_choice.h"
#include "rollout/record/lineup.h"

namespace genpin {

absl::StatusOr<ModelName> ModelFor(const v1::CandidatesRequest& request, const pb::Lineup& lineup) {
  const std::string& name = request.model();
  if (const pb::Route* route = FindRoute(lineup, name)) {
    if (RoutingKeyOf(request).empty()) return ModelName::Parse(route->largest());
    const double place = PlaceOfKey(RoutingKeyOf(request), name) * kRoutePlaces / 100;
    return ModelName::Parse(ModelAt(*route, static_cast<uint32_t>(place)));
  }
  if (name.empty() || name == ModelName().text() || std::ranges::count(lineup.models(), name) > 0)
    return ModelName::Parse(name);
  // Not repeated, as it may be of any length.
  return absl::NotFoundError("`model` names no model or route of this cluster; see genpin model list");
}

}  // namespace genpin
