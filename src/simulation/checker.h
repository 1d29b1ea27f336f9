#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "rollout/record/record.h"
#include "simulation/scheduler.h"
#include "simulation/simulation.h"

namespace genpin::simulation {

// Which generation a gateway gives the keys of its fence's canary.
enum class CanaryKeys : uint8_t { kToFloor, kToCanary, kToFloorAfterFailedLoad };

// The promises. It sees everything, in true time, and keeps the first violation.
class Checker {
 public:
  explicit Checker(Scheduler& scheduler) : scheduler_(scheduler) {}

  // `gateway` may now pin requests to `fence` until `pins_until`, and answer each up to `request_life`
  // later. This replaces its last offer. Judging what it may answer is stricter than sampling requests.
  void Offer(const Process& gateway, const Fence& fence, Instant pins_until, Duration request_life,
             CanaryKeys keys);
  // From now on, an operator may be told that `fence` is acknowledged.
  void Acknowledged(const Fence& fence);
  // Returns whether the generation is new as a floor.
  bool Committed(const pb::Claim& claim);
  // Returns whether the generation is new as a canary.
  bool BecameCanary(const pb::Claim& claim);
  // From now on, `publish --canary` may return.
  void OpenEverywhere(uint64_t canary);
  void RetreatOrdered(uint64_t canary) { retreating_.insert(canary); }
  void ClosedEverywhere(uint64_t canary);
  void Named(const GenerationKey& generation);

  // What operators were told.
  void ToldAcknowledged(const pb::Claim& claim);
  void ToldRetreated(const pb::Claim& claim);
  void ToldDead(const pb::Claim& claim);
  void ToldTakenDown(int64_t item, uint64_t version);
  // A gateway has read this list.
  void ReadTakedowns(uint64_t version, const std::vector<int64_t>& items);

  void Require(bool holds, std::string_view violation);
  bool failed() const { return !outcome.violation.empty(); }
  GenerationKey highest_committed() const;
  // What callers may be sending as `min_generation`, since a canary's share gave it to them.
  uint64_t highest_opened() const { return opened_; }

  Outcome outcome;

 private:
  struct Window {
    const Process* gateway;
    Fence fence;
    Instant pins_until;
    Duration request_life;
    CanaryKeys keys;
  };

  void CheckWindows();

  Scheduler& scheduler_;
  std::vector<Window> windows_;
  Fence acknowledged_;
  std::map<uint64_t, GenerationKey> keys_;
  std::map<uint64_t, uint64_t> committed_;  // id to token
  std::map<uint64_t, uint64_t> canaries_;   // likewise
  uint64_t opened_ = 0;
  uint64_t open_everywhere_ = 0;
  uint64_t closed_everywhere_ = 0;
  std::set<uint64_t> retreating_;
  std::set<uint64_t> served_;  // tokens, as are the dead
  std::set<uint64_t> dead_;
  std::map<int64_t, uint64_t> taken_down_;  // item to version
};

}  // namespace genpin::simulation
