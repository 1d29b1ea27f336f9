// What placement knows while it decides the layout of one shard count, in one turn.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "absl/algorithm/container.h"
#include "roles/controller/placement/memory_account.h"
#include "roles/controller/placement/records.h"
#include "roles/controller/placement/roll_call.h"
#include "roles/controller/placement/rows.h"
#include "rollout/record/fleet/assignment.h"

namespace genpin {

// The records, the account, and the statuses and plans that the machines point into, must outlive it.
struct LayoutTurn {
  // As the machine's plan has it at this moment.
  const pb::Assignment::Layout& Of(const Machine& machine) const {
    return LayoutOf(machine.plan->assignment(), shards);
  }
  bool Has(const pb::GenerationRef& generation) const {
    return generation.id() != 0 && ShardCount(generation, records.config()) == shards;
  }

  size_t replicas() const { return records.config().replicas(); }

  size_t Count(Standing least) const {
    return absl::c_count_if(machines, [&](const Machine& one) { return one.Counts(least); });
  }
  size_t Count(bool Machine::* which) const {
    return absl::c_count_if(machines, [&](const Machine& one) { return !one.drained && one.*which; });
  }

  const Records& records;
  const MemoryAccount& account;
  // Those that are too small for this layout are marked as drained.
  std::vector<Machine> machines;
  const uint32_t shards;
  // False while replicas that seem lost may well not be: after a loss of etcd, and while most fail.
  const bool losses_known;
  const std::vector<pb::GenerationRef> serving = records.Serving(shards);
  Cut cut{shards, 0};  // once it is chosen
};

}  // namespace genpin
