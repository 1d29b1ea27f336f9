#include "roles/controller/placement/layout_turn.h"

#include <algorithm>
#include <map>

#include "rollout/record/record.h"

namespace genpin {
namespace {

// Of a node's limit. The rest is for requests.
constexpr double kMemoryForShards = 0.9;

}  // namespace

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
  const uint64_t limit = machine.node->memory_limit();
  const uint64_t room = std::min(static_cast<uint64_t>(kMemoryForShards * limit),
                                 limit - std::min(limit, machine.node->reserved_memory()));
  return room / (2 * bytes);
}

bool LayoutTurn::HasKnownMemory(const Machine& machine) {
  return machine.node != nullptr && Counts(machine, Standing::kExpected) && machine.node->memory_limit() != 0;
}

}  // namespace genpin
