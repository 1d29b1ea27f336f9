#include "rollout/record/lineup.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "absl/algorithm/container.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "base/sha256.h"
#include "base/status.h"
#include "rollout/record/route_versions.h"

namespace genpin {
namespace {

constexpr int kMostRoutes = 64;

absl::Status CheckName(std::string_view name) {
  if (name.empty()) return absl::InvalidArgumentError("the name is empty");
  return ModelName::Parse(name).status();
}

absl::StatusOr<Shares> PlacesFor(const pb::Lineup& lineup, std::span<const RouteArm> arms) {
  Shares places;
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
  std::erase_if(places, [](const auto& arm) { return arm.second == 0; });
  if (total == kRoutePlaces) return places;
  return absl::InvalidArgumentError(
      absl::StrCat("the shares add up to ", 100 * total / kRoutePlaces, " percent, and not to 100"));
}

absl::Status CheckMayBeRoute(const pb::Lineup& lineup, std::string_view name) {
  RETURN_IF_ERROR(CheckName(name));
  if (CheckHasModel(lineup, name).ok())
    return absl::AlreadyExistsError(absl::StrCat(name, " is a model; give the route another name"));
  if (FindRoute(lineup, name) != nullptr || lineup.routes_size() < kMostRoutes) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrCat("a cluster has at most ", kMostRoutes, " routes; delete one first"));
}

absl::Status PutRoute(pb::Lineup& lineup, std::string_view name, pb::Route route) {
  for (const auto& [model, places] : PlacesOf(route)) RETURN_IF_ERROR(CheckHasModel(lineup, model));
  RETURN_IF_ERROR(DeleteRoute(lineup, name));
  *lineup.add_routes() = std::move(route);
  std::ranges::sort(*lineup.mutable_routes(), {}, &pb::Route::name);
  return absl::OkStatus();
}

// Empty for a new one. One that was stored again from etcd's copy has lost its versions.
pb::Route RouteToChange(const pb::Lineup& lineup, std::string_view name) {
  pb::Route route = GetRoute(lineup, name).value_or(pb::Route());
  if (!route.stretches().empty() && route.versions().empty()) BeginVersionsAgain(route);
  route.set_name(name);
  return route;
}

// Returns whether the change is still to be made. `order` is what it asks for.
absl::StatusOr<bool> CountChange(pb::Route& route, uint64_t change, std::string_view order) {
  if (change == 0) return true;
  const uint64_t last = route.last_change();
  const std::string digest = Sha256Of(order).substr(0, 12);
  if (change == last && digest != route.last_order()) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "the route %s has had another change %d; the next is `--change %d`", route.name(), change, last + 1));
  }
  if (change <= last) return false;
  if (change - last > 1) {
    return absl::FailedPreconditionError(
        absl::StrFormat("this is change %d, and the route %s has not had change %d. Deliver that first, or "
                        "copy the route from "
                        "a region that has it, with `genpin route export` and `genpin route import`",
                        change, route.name(), last + 1));
  }
  route.set_last_change(change);
  route.set_last_order(digest);
  return true;
}

absl::Status ReturnToShares(pb::Route& route, const pb::Route& version) {
  if (!KeysFollowShares(route, version)) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "nothing was changed: version %d had these shares, but going back to it would take users from an arm "
        "that grows, or give some to one that shrinks. To go back all the same, as for a change that was "
        "delivered again, run `genpin route revert %s --to %d`. For a new change, add `--change %d`",
        version.version(), route.name(), version.version(), route.last_change() + 1));
  }
  ReturnTo(route, version);
  return absl::OkStatus();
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

absl::StatusOr<pb::Route> GetRoute(const pb::Lineup& lineup, std::string_view name) {
  if (const pb::Route* const route = FindRoute(lineup, name)) return *route;
  return absl::NotFoundError(absl::StrCat("there is no route ", name, "; see `genpin model list`"));
}

const std::string& ModelAt(const pb::Route& route, uint32_t place) {
  const auto stretch = std::ranges::upper_bound(route.stretches(), place, {}, &pb::Route::Stretch::end);
  return stretch == route.stretches().end() ? route.largest() : stretch->model();
}

Shares PlacesOf(const pb::Route& route) {
  Shares places;
  for (uint32_t begin = 0; const pb::Route::Stretch& stretch : route.stretches()) {
    places[stretch.model()] += stretch.end() - begin;
    begin = stretch.end();
  }
  return places;
}

bool IsWhole(const pb::Route& route) {
  uint32_t end = 0;
  for (const pb::Route::Stretch& stretch : route.stretches()) {
    if (std::exchange(end, stretch.end()) >= stretch.end()) return false;
  }
  const auto in_range = [](const pb::Route::Handover& one) {
    return std::max(one.first(), one.last()) < kRoutePlaces;
  };
  return end == kRoutePlaces && PlacesOf(route).contains(route.largest()) &&
         std::ranges::all_of(route.handovers(), in_range) && std::ranges::all_of(route.versions(), IsWhole);
}

std::string KeysDigest(const pb::Route& route) {
  std::string keys;
  for (const pb::Route::Stretch& stretch : route.stretches())
    absl::StrAppend(&keys, stretch.model(), "<", stretch.end(), " ");
  return Sha256Of(keys).substr(0, 12);
}

pb::Lineup ForRecord(pb::Lineup lineup) {
  for (pb::Route& route : *lineup.mutable_routes()) route.clear_versions();
  if (lineup.ByteSizeLong() <= kRoomyLineupBytes) return lineup;
  for (pb::Route& route : *lineup.mutable_routes()) route.clear_handovers();
  return lineup;
}

absl::Status RecordLineup(const pb::Lineup& stored, pb::Record& record) {
  if (stored.version() <= record.lineup().version()) return absl::OkStatus();
  pb::Lineup lineup = ForRecord(stored);
  if (lineup.ByteSizeLong() > std::max(kMostLineupBytes, record.lineup().ByteSizeLong())) {
    return absl::ResourceExhaustedError(
        "the stored routes are too large for etcd; make room with `genpin route delete`");
  }
  *record.mutable_lineup() = std::move(lineup);
  return absl::OkStatus();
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

absl::Status SetRoute(pb::Lineup& lineup, std::string_view name, std::span<const RouteArm> arms,
                      uint64_t change) {
  RETURN_IF_ERROR(CheckMayBeRoute(lineup, name));
  pb::Route route = RouteToChange(lineup, name);
  std::string order;
  for (const RouteArm& arm : arms) absl::StrAppend(&order, arm.model, "=", arm.percent, " ");
  ASSIGN_OR_RETURN(const bool due, CountChange(route, change, order));
  if (!due) return absl::OkStatus();
  ASSIGN_OR_RETURN(const Shares shares, PlacesFor(lineup, arms));
  const std::string largest = std::ranges::max(arms, {}, &RouteArm::percent).model;
  if (shares != PlacesOf(route)) {
    if (const pb::Route* const earlier = change == 0 ? LastVersionWith(route, shares) : nullptr) {
      RETURN_IF_ERROR(ReturnToShares(route, *earlier));
    } else {
      pb::Route dealing = DealKeys(route, shares);
      dealing.set_largest(largest);
      AddVersion(route, dealing);
    }
  }
  route.set_largest(largest);
  return PutRoute(lineup, name, std::move(route));
}

absl::Status RevertRoute(pb::Lineup& lineup, std::string_view name, uint32_t version, uint64_t change) {
  RETURN_IF_ERROR(GetRoute(lineup, name).status());
  pb::Route route = RouteToChange(lineup, name);
  ASSIGN_OR_RETURN(const bool due, CountChange(route, change, absl::StrCat(version)));
  if (!due) return absl::OkStatus();
  const pb::Route* const earlier = FindVersion(route, version);
  if (earlier == nullptr) {
    return absl::NotFoundError(absl::StrFormat(
        "the route %s keeps no version %d; `genpin route history %s` lists those that it does", name, version,
        name));
  }
  ReturnTo(route, *earlier);
  return PutRoute(lineup, name, std::move(route));
}

absl::Status CopyRoute(pb::Lineup& lineup, std::string_view name, pb::Route route) {
  RETURN_IF_ERROR(CheckMayBeRoute(lineup, name));
  if (!IsWhole(route)) return absl::InvalidArgumentError("the route is not whole");
  // The name goes into each key's place.
  if (route.name() != name)
    return absl::InvalidArgumentError(
        absl::StrCat("the file holds the route ", route.name(), ", and not ", name));
  if (route.last_version() != 0) return PutRoute(lineup, name, std::move(route));
  // The file brings no versions, so ours go on.
  pb::Route own = RouteToChange(lineup, name);
  AddVersion(own, route);
  return PutRoute(lineup, name, std::move(own));
}

absl::Status DeleteRoute(pb::Lineup& lineup, std::string_view name) {
  const auto found = std::ranges::find(lineup.routes(), name, &pb::Route::name);
  if (found != lineup.routes().end()) lineup.mutable_routes()->erase(found);
  return CheckName(name);
}

}  // namespace genpin
