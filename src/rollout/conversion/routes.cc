#include "rollout/conversion/routes.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "base/status.h"
#include "rollout/record/lineup.h"
#include "rollout/record/route_versions.h"

namespace genpin {
namespace {

// Each costs a reading of the store.
constexpr int kMostLineupsRead = 256;

bool LacksVersions(const pb::Route& route) { return route.last_version() == 0; }

// The oldest first.
absl::StatusOr<std::vector<pb::Lineup>> ReadLastLineups(const StoreLayout& catalog) {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, catalog.ListNumbers(StoreLayout::kLineups));
  std::vector<pb::Lineup> lineups;
  for (const uint64_t number :
       numbers | std::views::drop(std::max<ptrdiff_t>(0, std::ssize(numbers) - kMostLineupsRead))) {
    pb::Lineup lineup;
    const absl::Status read = catalog.Unseal(StoreLayout::NumberedKey(StoreLayout::kLineups, number), lineup);
    if (IsLost(read)) continue;
    RETURN_IF_ERROR(read);
    lineups.push_back(std::move(lineup));
  }
  return lineups;
}

pb::Route WithVersions(const pb::Route& present, const std::vector<pb::Lineup>& lineups) {
  pb::Route route;
  for (const pb::Lineup& lineup : lineups) {
    if (const pb::Route* const then = FindRoute(lineup, present.name())) {
      AddVersion(route, *then);
    } else {
      route.Clear();  // It was deleted.
    }
  }
  AddVersion(route, present);
  route.set_name(present.name());
  return route;
}

}  // namespace

absl::Status ConvertRoutes(const Conversion& conversion) {
  const StoreLayout& catalog = conversion.catalog;
  ASSIGN_OR_RETURN(const pb::Lineup newest, catalog.ReadLineup());
  if (std::ranges::none_of(newest.routes(), LacksVersions)) return absl::OkStatus();
  // A new lineup would undo one that the store has lost. A route's versions then begin with its next change.
  if (HighestLineupHeard(conversion.state, conversion.state.record->config()) > newest.version())
    return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::vector<pb::Lineup> lineups, ReadLastLineups(catalog));
  const auto convert = [&](pb::Lineup& lineup) {
    for (pb::Route& route : *lineup.mutable_routes()) {
      if (LacksVersions(route)) route = WithVersions(route, lineups);
    }
    return absl::OkStatus();
  };
  return catalog.ChangeLineup(convert).status();
}

}  // namespace genpin
