// The replicas of one shard, and the choice among them.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "roles/gateway/link.h"

namespace genpin {

// Use only on its lane's thread.
class ReplicaSet {
 public:
  struct Choice {
    ReplicaLink* link = nullptr;   // valid until the thread's next task
    bool worth_waiting = false;    // with no link: one may become usable in a moment
    ReplicaLink* probe = nullptr;  // a slow replica that should get a copy
  };

  // `unreachable` is for other threads to read. It holds the generation that Choose last found no
  // replica for, until there is any reason for hope, and otherwise 0.
  ReplicaSet(ShardLane& lane, std::atomic<uint64_t>& unreachable) : lane_(lane), unreachable_(unreachable) {}

  // `entries` are this shard's.
  void Update(std::span<const ReplicaEntry* const> entries);
  void Upkeep();

  // One of the best replicas that hold `name`, other than those whose addresses are in `tried`.
  Choice Choose(const ShardName& name, uint64_t turn, std::span<const ReplicaLink* const> tried);

  // If a replica has retired `generation`, the floor that it named. Otherwise 0.
  uint64_t FloorPast(uint64_t generation) const;

  HedgeBudget& hedges() { return hedges_; }

  // When any of the replicas last replied to anything.
  Instant LastHeard() const;

 private:
  // How many turns this gateway is ahead. If many gateways kept one turn, a replica would get all
  // their frames at once, and more replicas would not shorten that burst.
  size_t Seat() const;

  ShardLane& lane_;
  std::atomic<uint64_t>& unreachable_;
  HedgeBudget hedges_ = HedgePolicy::ForOneShard();
  std::vector<std::unique_ptr<ReplicaLink>> links_;  // by name, which is the same order on every gateway
};

}  // namespace genpin
