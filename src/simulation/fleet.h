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
  kDropsUnnamed,    // plans do not say which copies they take, so replicas obey them all
  kNeverCramped,    // a replica stages every shard that it holds
};

struct FleetOutcome {
  std::string violation;  // empty if every check held
  int drops = 0;          // of copies that were serving
  int spares_spent = 0;   // of those, for lack of memory, though the shard was left under --replicas
  int commits = 0;
  int canaries = 0;
  int moves = 0;  // copies that were newly assigned after a mishap
  bool could_heal = false;
};

// Each strikes a fleet at rest, whose zones and cores are uneven.
enum class Mishap : uint8_t {
  kNone,
  kQuickRestarts,  // three, of one machine
  kSlowReboot,
  kBriefPartition,  // a machine serves on, but does not reach etcd
  kSmallSpare,      // joins, with room for one shard
  kCutOffGateway,   // reaches etcd and no replica, while a machine is drained
};

// Also checks that the mishap moves few copies, and that no set needlessly lies in one zone.
FleetOutcome SimulateMishap(uint64_t seed, Mishap mishap, std::string* trace = nullptr);

// Two machines trade their shards once they have loaded a staged generation, which leaves no room for more.
FleetOutcome SimulateCrampedTrade(uint64_t seed, FleetBug bug = FleetBug::kNone,
                                  std::string* trace = nullptr);

FleetOutcome SimulateFleet(uint64_t seed, FleetBug bug = FleetBug::kNone, std::string* trace = nullptr);
// Also, now and then the leader plans for some seconds from a record and statuses of any age, with the
// present plans or those of that time. The controller is built to prevent that, and no copy may depend on it.
FleetOutcome SimulateOldViews(uint64_t seed, FleetBug bug = FleetBug::kNone, std::string* trace = nullptr);
// Also with canaries, and with old views for every other seed. If `named`, all happens to a model beside an
// idle `default`.
FleetOutcome SimulateFleetWithCanaries(uint64_t seed, bool named, std::string* trace = nullptr);

}  // namespace genpin::simulation
