#include "rollout/record/route_versions.h"

#include <algorithm>
#include <ranges>

#include "google/protobuf/util/message_differencer.h"
#include "rollout/record/lineup.h"

namespace genpin {
namespace {

// What a version holds of a route, under this number.
pb::Route AsVersion(const pb::Route& dealing, uint32_t number) {
  pb::Route version;
  version.set_version(number);
  version.set_largest(dealing.largest());
  *version.mutable_stretches() = dealing.stretches();
  *version.mutable_handovers() = dealing.handovers();
  return version;
}

void DropOldest(google::protobuf::RepeatedPtrField<pb::Route>& versions) {
  size_t bytes = 0;
  int kept = 0;
  for (const pb::Route& version : versions | std::views::reverse | std::views::take(kMostRouteVersions)) {
    bytes += version.ByteSizeLong();
    if (bytes > kMostRouteVersionBytes) break;
    ++kept;
  }
  versions.DeleteSubrange(0, versions.size() - kept);
}

}  // namespace

const pb::Route* FindVersion(const pb::Route& route, uint32_t version) {
  const auto found = std::ranges::find(route.versions(), version, &pb::Route::version);
  return found == route.versions().end() ? nullptr : &*found;
}

const pb::Route* LastVersionWith(const pb::Route& route, const Shares& shares) {
  const auto newest_first = route.versions() | std::views::reverse;
  const auto found = std::ranges::find(newest_first, shares, PlacesOf);
  return found == newest_first.end() ? nullptr : &*found;
}

void AddVersion(pb::Route& route, const pb::Route& dealing) {
  const pb::Route* const last = LastVersionWith(route, PlacesOf(dealing));
  if (last != nullptr &&
      google::protobuf::util::MessageDifferencer::Equals(*last, AsVersion(dealing, last->version())))
    return ReturnTo(route, *last);
  route.set_last_version(route.last_version() + 1);
  *route.add_versions() = AsVersion(dealing, route.last_version());
  ReturnTo(route, *route.versions().rbegin());
  DropOldest(*route.mutable_versions());
}

void BeginVersionsAgain(pb::Route& route) {
  if (route.version() == 0) return AddVersion(route, route);  // of an earlier release
  *route.add_versions() = AsVersion(route, route.version());
  route.set_last_version(route.last_version() + (10 * kMostRouteVersions));
}

void ReturnTo(pb::Route& route, const pb::Route& version) {
  route.set_version(version.version());
  route.set_largest(version.largest());
  *route.mutable_stretches() = version.stretches();
  *route.mutable_handovers() = version.handovers();
}

}  // namespace genpin
