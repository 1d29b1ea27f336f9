#include "rollout/record/route_keys.h"

#include <algorithm>
#include <ranges>
#include <string_view>
#include <utility>
#include <vector>

#include "rollout/record/lineup.h"

namespace genpin {
namespace {

struct Place {
  uint32_t number = 0;
  std::string_view model;  // empty if it has none
  std::string_view giver;  // empty if it has only had one
};

// Those that have been longest with their model come first. `route` is null for a new one.
std::vector<Place> BySeniority(const pb::Route* route) {
  std::vector<Place> places(kRoutePlaces);
  for (uint32_t number = 0; number < kRoutePlaces; ++number)
    places[number] = {number, route == nullptr ? std::string_view() : ModelAt(*route, number)};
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
void Redeal(std::vector<Place>& places, const Shares& shares) {
  std::map<std::string_view, uint32_t> owed(shares.begin(), shares.end());
  const auto take = [&](std::string_view model) {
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
    for (const std::string_view model : std::views::keys(owed)) {
      if (place.model.empty() && take(model)) place.model = model;
    }
    places.push_back(place);
  }
}

// The inverse of BySeniority.
pb::Route Described(std::vector<Place> places) {
  pb::Route route;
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
  return route;
}

pb::Route PlainDealing(const Shares& shares) {
  std::vector<Place> places = BySeniority(nullptr);
  Redeal(places, shares);
  return Described(std::move(places));
}

// Whether `allowed` holds for each key that moves, given by how much its giver and its taker grow.
bool AllMoves(const pb::Route& before, const pb::Route& next, bool (*allowed)(int64_t giver, int64_t taker)) {
  std::map<std::string, int64_t> growth;
  for (const auto& [model, places] : PlacesOf(next)) growth[model] += places;
  for (const auto& [model, places] : PlacesOf(before)) growth[model] -= places;
  return std::ranges::all_of(std::views::iota(0U, kRoutePlaces), [&](uint32_t place) {
    const std::string& giver = ModelAt(before, place);
    const std::string& taker = ModelAt(next, place);
    return giver == taker || allowed(growth[giver], growth[taker]);
  });
}

// Places that have never changed hands are all of one age, so an arm may give up any of them. Returns the
// plain dealing if some such choice turns `redealt` into that, and else `redealt`.
pb::Route MadePlain(const pb::Route& before, const pb::Route& redealt) {
  const pb::Route plain = PlainDealing(PlacesOf(redealt));
  if (!MovesFewestKeys(before, plain)) return redealt;
  std::vector<Place> places;
  std::vector<Place> moved;
  for (const Place& place : BySeniority(&before)) {
    const std::string& model = ModelAt(plain, place.number);
    if (!place.giver.empty() && model != ModelAt(redealt, place.number)) return redealt;
    if (model == place.model) {
      places.push_back(place);
    } else {
      moved.push_back({place.number, model, place.model});
    }
  }
  // Plain arms lie from the top down in the order of their names. Each grows towards its giver.
  std::ranges::sort(moved, {}, [](const Place& place) {
    return (place.model < place.giver ? -1 : 1) * int64_t{place.number};
  });
  places.insert(places.end(), moved.begin(), moved.end());
  return Described(std::move(places));
}

}  // namespace

pb::Route DealKeys(const pb::Route& before, const Shares& shares) {
  // A route with one arm starts afresh.
  if (before.stretches_size() <= 1) return PlainDealing(shares);
  std::vector<Place> places = BySeniority(&before);
  Redeal(places, shares);
  return MadePlain(before, Described(std::move(places)));
}

bool IsDealtPlainly(const pb::Route& route) { return MovesFewestKeys(route, PlainDealing(PlacesOf(route))); }

bool KeysFollowShares(const pb::Route& before, const pb::Route& next) {
  return AllMoves(before, next, [](int64_t giver, int64_t taker) { return giver <= 0 && taker >= 0; });
}

bool MovesFewestKeys(const pb::Route& before, const pb::Route& next) {
  return AllMoves(before, next, [](int64_t giver, int64_t taker) { return giver < 0 && taker > 0; });
}

}  // namespace genpin
