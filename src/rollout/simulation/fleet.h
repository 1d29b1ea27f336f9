// A deterministic simulation of the real placement and commit rules on a fleet that changes: joins, drains,
// resharding, rollbacks, other row widths, and machines that die, flap, fill up or are out of reach. It
// checks:
//  - No move takes a shard under --replicas copies that gateways can really use.
//  - Once nothing new goes wrong, every shard regains its copies in rows, and every rollout ends, if the
//    machines that still work can hold it. The broken ones stay broken.
#pragma once

#include <cstdint>
#include <string>

namespace genpin::simulation {

// They are planted in what the real code is given.
enum class FleetBug : uint8_t {
  kNone,
  kReachUnseen,     // gateways do not report whom they cannot reach
  kProblemsUnseen,  // a replica that cannot load seems to be loading
  kNoMemory,        // what is held against a replica is soon forgotten, as if it went with the leader
};

struct FleetOutcome {
  std::string violation;  // empty if every check held
  int drops = 0;          // of copies that were serving
  int commits = 0;
  bool could_heal = false;
};

FleetOutcome SimulateFleet(uint64_t seed, FleetBug bug = FleetBug::kNone, std::string* trace = nullptr);

}  // namespace genpin::simulation
