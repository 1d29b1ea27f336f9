// What placement knows while it decides the layout of one shard count, in one turn.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "absl/algorithm/container.h"
#include "roles/controller/placement/records.h"
#include "roles/controller/placement/roll_call.h"
#include "rollout/record/fleet/assignment.h"

namespace genpin {

// The record, and the statuses and plans that the machines point into, must outlive it.
struct LayoutTurn {
  // As the machine's plan has it at this moment.
  const pb::Assignment::Layout& Of(const Machine& machine) const {
    return LayoutOf(machine.plan->assignment(), shards);
  }
  bool Has(const pb::GenerationRef& generation) const {
    return generation.id() != 0 && ShardCount(generation, record.config()) == shards;
  }

  // Whether the fleet counts on the machine, if it counts on those of this standing or better.
  static bool Counts(const Machine& machine, Standing least) {
    return !machine.drained && !machine.plan->replaced() && machine.standing <= least;
  }
  size_t Count(Standing least) const {
    return absl::c_count_if(machines, [&](const Machine& one) { return Counts(one, least); });
  }
  size_t Count(bool Machine::* which) const {
    return absl::c_count_if(machines, [&](const Machine& one) { return !one.drained && one.*which; });
  }

  bool Serves() const {
    return absl::c_any_of(
        records, [&](const pb::Record* one) { return Has(one->floor()) || Has(one->canary().generation()); });
  }

  // Half of what the largest shard takes, with one generation of each model and one more that is rolling out.
  // 0 until some node knows.
  uint64_t ShardBytes(bool only_floors = false) const;
  // With two generations of each. All of them where the machine's memory or the size is not known.
  size_t ShardsThatFit(const Machine& machine, uint64_t bytes) const;
  static bool HasKnownMemory(const Machine& machine);

  const pb::Record& record;
  // Those that are too small for this layout are marked as drained.
  std::vector<Machine> machines;
  const uint32_t shards;
  // False while replicas that seem lost may well not be: after a loss of etcd, and while most fail.
  const bool losses_known;
  const Records records{record};
  const uint64_t shard_bytes = ShardBytes();
};

}  // namespace genpin
