// The operator's commands, each run by the real Operator in a process of its own.
#pragma once

#include <cstdint>
#include <functional>

#include "simulation/world.h"

namespace genpin::simulation {

// Each returns at once. What the command reports goes to the checker.
// These two use `copy` in place of the cluster's store, if it is given.
void StartPublish(World& world, uint32_t shards, MemoryStore* copy = nullptr);
void StartRollback(World& world, MemoryStore* copy = nullptr);
// These two do nothing unless there is a canary.
void StartPromote(World& world);
void StartRetreat(World& world);
void StartAbort(World& world);
void StartAccept(World& world);
void StartTakedown(World& world, MemoryStore* copy = nullptr,
                   std::optional<Duration> killed_after = std::nullopt);
void StartRecover(World& world);
// Recovers, and publishes a model that no other command does. Calls `done` on the acknowledgement.
void StartLastPublish(World& world, uint32_t shards, const std::function<void(uint64_t id)>& done);

}  // namespace genpin::simulation
