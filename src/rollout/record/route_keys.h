// Which of a route's places each arm gets when the shares change.
//
// Only arms that shrink may lose keys. With three arms, no dealing that depends on the shares alone can keep
// to that. So a route has the plain dealing, that of a new route, only for as long as its changes allow.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "genpin/internal/control.pb.h"

namespace genpin {

// How many places each model has. They add up to kRoutePlaces.
using Shares = std::map<std::string, uint32_t>;

// Fills in the stretches and the handovers. An arm that shrinks loses its newest keys. `before` is empty for
// a new route.
pb::Route DealKeys(const pb::Route& before, const Shares& shares);
bool IsDealtPlainly(const pb::Route& route);

// Whether no arm that grows loses a key, and none that shrinks gains one.
bool KeysFollowShares(const pb::Route& before, const pb::Route& next);
// Whether, beyond that, each arm whose share stays keeps its keys.
bool MovesFewestKeys(const pb::Route& before, const pb::Route& next);

}  // namespace genpin
