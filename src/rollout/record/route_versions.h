// A route's versions: each way in which it has dealt its keys, numbered in the order of their first use.
//
// They lie in the route itself, so what a change does depends on nothing but the route and the change. Two
// clusters that get the same changes thus have the same versions, and so does one that imports the route.
#pragma once

#include <cstddef>
#include <cstdint>

#include "genpin/internal/control.pb.h"
#include "rollout/record/route_keys.h"

namespace genpin {

// The oldest versions are dropped to keep within both. A gateway without etcd reads them for each permit.
inline constexpr int kMostRouteVersions = 100;
inline constexpr size_t kMostRouteVersionBytes = 32 << 10;

// Both are null if none is kept.
const pb::Route* FindVersion(const pb::Route& route, uint32_t version);
const pb::Route* LastVersionWith(const pb::Route& route, const Shares& shares);

// Gives `route` the keys of `dealing`, as a new version unless the last with these shares is the same.
void AddVersion(pb::Route& route, const pb::Route& dealing);
// For a route that has no versions. Its present one keeps its number. Later ones get numbers that no other
// region keeps, since it can no longer tell a new dealing from an earlier one as they do.
void BeginVersionsAgain(pb::Route& route);
// Gives it those of one of its versions, and adds none.
void ReturnTo(pb::Route& route, const pb::Route& version);

}  // namespace genpin
