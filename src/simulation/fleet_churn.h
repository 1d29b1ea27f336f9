// A fleet that is never still, to which one large thing happens. Leaders change at random throughout. Beside
// FleetWorld's checks of safety, it checks that every wait ends in time:
//  - A new replica has shards within seconds.
//  - A shard whose copies are all lost is served again within 30 s, unless churn takes its new holder too.
//  - Drains and rollouts end, and the sets come to be as many and as even as the machines allow.
//  - Few replicas change their shards for it, and none for a restart or when all are out of reach.
#pragma once

#include <cstdint>
#include <string>

namespace genpin::simulation {

// What goes on all the while, to one replica every 3 s.
enum class Churn : uint8_t {
  kNone,
  kReplacements,  // a new one starts, and an old one stops or dies
  kRestarts,      // in good order
};

enum class Upheaval : uint8_t {
  kNone,
  kRollout,
  kLostSet,   // every copy of some shards dies
  kLostZone,  // for 50 s
  kDoubled,
  kHalved,     // at random
  kQuartered,  // at random, so most fail together, and for good
  kDrain,      // of an eighth, in a fleet whose copies are slow to load
  kNarrowerRows,
  kWiderRows,
  kFirewall,        // the gateway reaches none for 400 s, which it finds out over 20 s
  kStarvedGateway,  // for as long, it reaches each only now and then
};

struct ChurnStory {
  uint32_t machines = 0;  // at least 24
  Churn churn = Churn::kNone;
  Upheaval upheaval = Upheaval::kNone;
};

struct ChurnOutcome {
  std::string violation;     // empty if every check held
  int longest_unserved = 0;  // seconds, of any shard
  int moves = 0;             // how often a replica that had shards was given others
  // What placement took of the processor, in seconds.
  double mean_turn = 0;
  double longest_turn = 0;
};

ChurnOutcome SimulateChurn(uint64_t seed, ChurnStory story, std::string* trace = nullptr);

}  // namespace genpin::simulation
