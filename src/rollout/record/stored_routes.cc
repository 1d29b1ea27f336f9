#include "rollout/record/stored_routes.h"

#include <map>
#include <string>
#include <utility>

#include "base/sha256.h"
#include "base/status.h"
#include "rollout/record/lineup.h"

namespace genpin {
namespace {

constexpr char kImports[] = "default/imported_routes/";
constexpr int kMostInCopy = 64;
// A link with this bit is no version of the lineup, but an import's number plus a place in it.
constexpr uint64_t kImported = uint64_t{1} << 63;

}  // namespace

absl::StatusOr<pb::Route> ReadRoute(const StoreLayout& catalog, uint64_t link, std::string_view name) {
  const auto place = static_cast<int>(link % kMostInCopy);
  const std::string key = link < kImported ? StoreLayout::NumberedKey(StoreLayout::kLineups, link)
                                           : StoreLayout::NumberedKey(kImports, link - place);
  pb::Lineup lineup;
  const absl::Status read = catalog.Unseal(key, lineup);
  if (IsLost(read)) return pb::Route();
  RETURN_IF_ERROR(read);
  if (link >= kImported) return place < lineup.routes_size() ? lineup.routes(place) : pb::Route();
  const pb::Route* const route = FindRoute(lineup, name);
  return route == nullptr ? pb::Route() : *route;
}

absl::StatusOr<pb::Lineup> ExportRoute(const StoreLayout& catalog, const pb::Route& route) {
  pb::Lineup copy;
  *copy.add_routes() = route;
  std::map<uint64_t, int> places = {{0, 0}};
  for (int next = 0; next < copy.routes_size(); ++next) {
    for (const uint64_t link : {copy.routes(next).undo_to(), copy.routes(next).redo_to()}) {
      if (!places.try_emplace(link, 0).second || copy.routes_size() == kMostInCopy) continue;
      ASSIGN_OR_RETURN(pb::Route linked, ReadRoute(catalog, link, route.name()));
      if (linked.stretches().empty()) continue;
      places[link] = copy.routes_size();
      *copy.add_routes() = std::move(linked);
    }
    pb::Route& copied = *copy.mutable_routes(next);
    copied.set_undo_to(places[copied.undo_to()]);
    copied.set_redo_to(places[copied.redo_to()]);
  }
  return copy;
}

absl::StatusOr<pb::Route> ImportRoute(const StoreLayout& catalog, pb::Lineup copy) {
  const uint64_t digest = std::stoull(Sha256Of(copy.SerializeAsString()).substr(0, 14), nullptr, 16);
  const uint64_t number = kImported + (digest * kMostInCopy);
  const auto link = [&](uint64_t place) { return place == 0 || place >= kMostInCopy ? 0 : number + place; };
  for (pb::Route& route : *copy.mutable_routes()) {
    route.set_undo_to(link(route.undo_to()));
    route.set_redo_to(link(route.redo_to()));
  }
  const absl::Status stored =
      catalog.store().Create(StoreLayout::NumberedKey(kImports, number), StoreLayout::Seal(copy));
  if (!absl::IsAlreadyExists(stored)) RETURN_IF_ERROR(stored);
  return copy.routes(0);
}

}  // namespace genpin
