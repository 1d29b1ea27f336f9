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
  std::map<const pb::Record*, uint64_t> by_model;
  const auto model_of = [&](uint64_t id) {
    const auto found =
        absl::c_find_if(records, [&](const pb::Record* one) { return FindInHistory(*one, id) != nullptr; });
    return found == records.end() ? &record : *found;
  };
  std::map<uint64_t, uint64_t> by_id;
  for (const Machine& machine : machines) {
    if (machine.node == nullptr) continue;
    for (const pb::GenerationStatus& held : machine.node->generations()) {
      if (!Has(held.generation())) continue;
      uint64_t& bytes = by_id[held.generation().id()];
      bytes = std::max(bytes, held.load_bytes());
    }
  }
  uint64_t largest = 0;
  for (const auto& [id, bytes] : by_id) {
    const pb::Record* const model = model_of(id);
    if (only_floors && id > model->floor().id()) continue;
    by_model[model] = std::max(by_model[model], bytes);
    largest = std::max(largest, bytes);
  }
  uint64_t sum = largest;
  for (const auto& [model, bytes] : by_model) sum += bytes;
  return sum / 2;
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
