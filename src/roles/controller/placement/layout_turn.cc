#include "roles/controller/placement/layout_turn.h"

#include <algorithm>
#include <map>

#include "rollout/record/record.h"

namespace genpin {

uint64_t LayoutTurn::ShardBytes(bool only_floors) const {
  std::map<uint64_t, uint64_t> by_id;
  for (const Machine& machine : machines) {
    if (machine.node == nullptr) continue;
    for (const pb::GenerationStatus& held : machine.node->generations()) {
      if (!Has(held.generation())) continue;
      uint64_t& bytes = by_id[held.generation().id()];
      bytes = std::max(bytes, held.load_bytes());
    }
  }
  if (only_floors)
    std::erase_if(by_id, [&](const auto& one) { return one.first > records.Of(one.first).floor().id(); });
  return records.MemoryForRollouts(by_id) / 2;
}

size_t LayoutTurn::ShardsThatFit(const Machine& machine, uint64_t bytes) const {
  if (!HasKnownMemory(machine) || bytes == 0) return shards;
  return RoomForShards(machine.node->memory_limit(), machine.node->reserved_memory()) / (2 * bytes);
}

bool LayoutTurn::HasKnownMemory(const Machine& machine) {
  return machine.node != nullptr && Counts(machine, Standing::kExpected) && machine.node->memory_limit() != 0;
}

}  // namespace genpin
