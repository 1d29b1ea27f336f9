// Up to four models, with several sizes and shard counts, share machines that have little more memory than
// the controller demands. Machines, sets and zones are lost, others join or are drained, and generations are
// published, tried as canaries and rolled back. It checks:
//  - No plan and no keeper takes the last copy of a shard that serves, be it a floor's or a canary's. Only a
//    machine that lacks memory takes a shard under --replicas copies.
//  - A shard with no copy gets one, if the machines that work have room for one copy of everything.
//  - Every rollout and rollback ends if it fits at rest, and with enough machines so does every move.
//    Only with too few for all copies may it ask an operator to accept fewer.
#pragma once

#include <cstdint>
#include <string>

#include "simulation/fleet.h"

namespace genpin::simulation {

FleetOutcome SimulateTightFleet(uint64_t seed, FleetBug bug = FleetBug::kNone, std::string* trace = nullptr);

}  // namespace genpin::simulation
