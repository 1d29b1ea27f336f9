// Which requests the canary answers.
#pragma once

#include <cstdint>
#include <string_view>

#include "roles/gateway/metrics/canary_tally.h"
#include "roles/gateway/overload/ticket.h"
#include "roles/node/node.h"

namespace genpin {

// A key's place from 0 to under 100, which is independent for each `draw`. Gateways of different releases
// must agree on it.
double PlaceOfKey(std::string_view routing_key, std::string_view draw);
double PlaceOfKey(std::string_view routing_key, uint64_t draw);

// By its key or its `min_generation`, unless the canary has refused it already.
bool IsForCanary(const Pin& pin, const Ticket& ticket);
// Removes and returns such tickets, and gives each ticket its side's tally.
Tickets TakeForCanary(const Pin& pin, Tickets& tickets, CanaryTally& tally);

// The canary has made no query of the request, for the reason `why`. Returns whether the floor is to try.
bool FallsBack(Ticket& ticket, const absl::Status& why);

}  // namespace genpin
