#include "roles/controller/placement/layout_turn.h"

#include <algorithm>

namespace genpin {
namespace {

// Of a node's limit. The rest is for requests.
constexpr double kMemoryForShards = 0.9;

}  // namespace

uint64_t LayoutTurn::ShardBytes(uint64_t newest) const {
  uint64_t bytes = 0;
  for (const Machine& machine : machines) {
    if (machine.node == nullptr) continue;
    for (const pb::GenerationStatus& held : machine.node->generations()) {
      if (held.load_bytes() > bytes && Has(held.generation()) && held.generation().id() <= newest)
        bytes = held.load_bytes();
    }
  }
  return bytes;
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
