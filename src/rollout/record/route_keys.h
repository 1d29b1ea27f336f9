// Which of a route's places each arm gets when the shares change.
//
// Only arms that shrink may lose keys. With three arms, no dealing that depends on the shares alone can keep
// to that. So a route has the plain dealing, that of a new route, only for as long as its changes allow.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "genpin/internal/control.pb.h"

namespace genpin {

// How many places each model has. They add up to kRoutePlaces.
using Shares = std::map<std::string, uint32_t>;
// The same route in an earlier version of the lineup. It is empty if that is lost.
using EarlierRoute = absl::FunctionRef<absl::StatusOr<pb::Route>(uint64_t version)>;

// Fills in the stretches and the handovers. An arm that shrinks loses its newest keys. `before` is null for a
// new route.
pb::Route DealKeys(const pb::Route* before, const Shares& shares);
bool IsDealtPlainly(const pb::Route& route);

// Gives `next` the keys that the route had with the same shares, if it is undoing changes, or doing them
// again. `before` is the route in the lineup's `version`.
absl::Status RestoreKeys(const pb::Route& before, uint64_t version, EarlierRoute earlier, pb::Route& next);

}  // namespace genpin
