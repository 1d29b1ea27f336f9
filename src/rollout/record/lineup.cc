#include "rollout/record/lineup.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "absl/algorithm/container.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/status.h"

namespace genpin {
namespace {

constexpr int kMostRoutes = 64;

absl::Status CheckName(std::string_view name) {
  if (name.empty()) return absl::InvalidArgumentError("the name is empty");
  return ModelName::Parse(name).status();
}

absl::StatusOr<std::map<std::string, uint32_t>> PlacesFor(const pb::Lineup& lineup,
                                                          std::span<const RouteArm> arms) {
  std::map<std::string, uint32_t> places;
  double total = 0;
  for (const RouteArm& arm : arms) {
    RETURN_IF_ERROR(CheckHasModel(lineup, arm.model));
    const double count = arm.percent * kRoutePlaces / 100;
    const bool whole = count >= 0 && count <= kRoutePlaces && std::abs(count - std::round(count)) < 1e-6;
    if (!whole)
      return absl::InvalidArgumentError(
          absl::StrCat("give ", arm.model, " from 0 to 100 percent, in steps of 0.01"));
    if (!places.emplace(arm.model, std::lround(count)).second)
      return absl::InvalidArgumentError(absl::StrCat(arm.model, " is named twice"));
    total += std::round(count);
  }
  if (total == kRoutePlaces) return places;
  return absl::InvalidArgumentError(
      absl::StrCat("the shares add up to ", 100 * total / kRoutePlaces, " percent, and not to 100"));
}

struct Place {
  uint32_t number = 0;
  std::string model;  // empty if it has none
  std::string giver;  // empty if it has only had one
};

// Those that have been longest with their model come first. `route` is null for a new one.
std::vector<Place> BySeniority(const pb::Route* route) {
  std::vector<Place> places(kRoutePlaces);
  for (uint32_t number = 0; number < kRoutePlaces; ++number)
    places[number] = {number, route == nullptr ? "" : ModelAt(*route, number)};
  if (route == nullptr) return places;
  std::vector<size_t> turn(kRoutePlaces);
  for (size_t turns = 0; const pb::Route::Handover& handover : route->handovers()) {
    const int step = handover.first() < handover.last() ? 1 : -1;
    for (uint32_t number = handover.first(); number < kRoutePlaces && number != handover.last() + step;
         number += step) {
      turn[number] = ++turns;
      places[number].giver = handover.giver();
    }
  }
  std::ranges::stable_sort(places, {}, [&](const Place& place) { return turn[place.number]; });
  return places;
}

// Each arm is a stack: it gives up its newest places, and those return to their givers if they grow.
void Redeal(std::vector<Place>& places, std::map<std::string, uint32_t> owed) {
  const auto take = [&](const std::string& model) {
    const auto found = owed.find(model);
    if (found == owed.end() || found->second == 0) return false;
    --found->second;
    return true;
  };
  std::vector<Place> freed;
  for (Place& place : std::exchange(places, {})) (take(place.model) ? places : freed).push_back(place);
  std::ranges::reverse(freed);
  for (Place& place : freed) place = {place.number, take(place.giver) ? place.giver : "", place.model};
  for (Place& place : freed) {
    for (const std::string& model : std::views::keys(owed)) {
      if (place.model.empty() && take(model)) place.model = model;
    }
    places.push_back(place);
  }
}

// The inverse of BySeniority.
void Describe(std::vector<Place> places, pb::Route& route) {
  for (pb::Route::Handover* last = nullptr; const Place& place : places) {
    if (place.giver.empty()) continue;
    if (last == nullptr || last->giver() != place.giver ||
        std::abs(int64_t{last->last()} - place.number) != 1) {
      last = route.add_handovers();
      last->set_first(place.number);
      last->set_giver(place.giver);
    }
    last->set_last(place.number);
  }
  std::ranges::sort(places, {}, &Place::number);
  for (const Place& place : places) {
    if (place.number == 0 || place.model != route.stretches().rbegin()->model())
      route.add_stretches()->set_model(place.model);
    route.mutable_stretches()->rbegin()->set_end(place.number + 1);
  }
}

}  // namespace

std::vector<ModelName> OtherModels(const pb::Lineup& lineup) {
  std::vector<ModelName> models;
  for (const std::string& name : lineup.models()) {
    if (const absl::StatusOr<ModelName> model = ModelName::Parse(name); model.ok()) models.push_back(*model);
  }
  return models;
}

absl::Status CheckHasModel(const pb::Lineup& lineup, std::string_view name) {
  if (name == ModelName().text() || absl::c_linear_search(lineup.models(), name)) return absl::OkStatus();
  return absl::NotFoundError(
      absl::StrFormat("there is no model \"%s\"; the cluster has default%s%s. `genpin model create` adds one",
                      name, lineup.models().empty() ? "" : ", ", absl::StrJoin(lineup.models(), ", ")));
}

const pb::Route* FindRoute(const pb::Lineup& lineup, std::string_view name) {
  const auto found = std::ranges::find(lineup.routes(), name, &pb::Route::name);
  return found == lineup.routes().end() ? nullptr : &*found;
}

const std::string& ModelAt(const pb::Route& route, uint32_t place) {
  const auto stretch = std::ranges::upper_bound(route.stretches(), place, {}, &pb::Route::Stretch::end);
  return stretch == route.stretches().end() ? route.largest() : stretch->model();
}

std::map<std::string, uint32_t> PlacesOf(const pb::Route& route) {
  std::map<std::string, uint32_t> places;
  for (uint32_t begin = 0; const pb::Route::Stretch& stretch : route.stretches()) {
    places[stretch.model()] += stretch.end() - begin;
    begin = stretch.end();
  }
  return places;
}

absl::Status AddModel(pb::Lineup& lineup, std::string_view name) {
  RETURN_IF_ERROR(CheckName(name));
  if (CheckHasModel(lineup, name).ok()) return absl::OkStatus();
  if (FindRoute(lineup, name) != nullptr)
    return absl::AlreadyExistsError(absl::StrCat(name, " is a route; choose another name"));
  if (absl::c_linear_search(lineup.deleted(), name))
    return absl::AlreadyExistsError(
        absl::StrCat("model ", name, " was deleted, and its name is not used again; choose another"));
  if (1 + lineup.models_size() >= kMostModels)
    return absl::FailedPreconditionError(
        absl::StrCat("a cluster has at most ", kMostModels, " models; delete one first"));
  lineup.add_models(name);
  return absl::OkStatus();
}

absl::Status DeleteModel(pb::Lineup& lineup, std::string_view name) {
  if (absl::c_linear_search(lineup.deleted(), name)) return absl::OkStatus();
  RETURN_IF_ERROR(CheckHasModel(lineup, name));
  if (name == ModelName().text()) return absl::InvalidArgumentError("the model default cannot be deleted");
  for (const pb::Route& route : lineup.routes()) {
    if (!PlacesOf(route).contains(std::string(name))) continue;
    return absl::FailedPreconditionError(absl::StrCat("the route ", route.name(), " gives ", name,
                                                      " requests; change it first with `genpin route set`"));
  }
  lineup.mutable_models()->erase(absl::c_find(lineup.models(), name));
  lineup.add_deleted(name);
  return absl::OkStatus();
}

absl::Status SetRoute(pb::Lineup& lineup, std::string_view name, std::span<const RouteArm> arms) {
  RETURN_IF_ERROR(CheckName(name));
  if (CheckHasModel(lineup, name).ok())
    return absl::AlreadyExistsError(absl::StrCat(name, " is a model; give the route another name"));
  ASSIGN_OR_RETURN(auto owed, PlacesFor(lineup, arms));
  const pb::Route* const before = FindRoute(lineup, name);
  if (before == nullptr && lineup.routes_size() >= kMostRoutes)
    return absl::FailedPreconditionError(
        absl::StrCat("a cluster has at most ", kMostRoutes, " routes; delete one first"));
  std::vector<Place> places = BySeniority(before);
  Redeal(places, std::move(owed));
  pb::Route route;
  route.set_name(name);
  route.set_largest(std::ranges::max(arms, {}, &RouteArm::percent).model);
  Describe(std::move(places), route);
  RETURN_IF_ERROR(DeleteRoute(lineup, name));
  *lineup.add_routes() = std::move(route);
  std::ranges::sort(*lineup.mutable_routes(), {}, &pb::Route::name);
  return absl::OkStatus();
}

absl::Status DeleteRoute(pb::Lineup& lineup, std::string_view name) {
  const auto found = std::ranges::find(lineup.routes(), name, &pb::Route::name);
  if (found != lineup.routes().end()) lineup.mutable_routes()->erase(found);
  return CheckName(name);
}

}  // namespace genpin
