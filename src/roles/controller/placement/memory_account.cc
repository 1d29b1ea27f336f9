#include "roles/controller/placement/memory_account.h"

#include <algorithm>
#include <ranges>

#include "absl/algorithm/container.h"
#include "rollout/record/fleet/assignment.h"

namespace genpin {

MemoryAccount::MemoryAccount(const Records& records, std::span<const Machine> machines) {
  std::map<uint64_t, Generation> by_id;
  for (const Machine& machine : machines) {
    if (machine.node == nullptr) continue;
    for (const pb::GenerationStatus& held : machine.node->generations()) {
      Generation& generation = by_id[held.generation().id()];
      generation.shards = ShardCount(held.generation(), records.config());
      generation.bytes = std::max(generation.bytes, held.load_bytes());
    }
  }
  for (const auto& [id, one] : by_id)
    generations_.push_back({id, one.shards, one.bytes, &records.Of(id), records.Serves(id)});
}

bool MemoryAccount::HasKnownMemory(const Machine& machine) {
  return machine.node != nullptr && machine.Counts(Standing::kExpected) && machine.node->memory_limit() != 0;
}

uint64_t MemoryAccount::Room(const Machine& machine) {
  if (!HasKnownMemory(machine)) return UINT64_MAX;
  return RoomForShards(machine.node->memory_limit(), ReservedOn(*machine.node));
}

size_t MemoryAccount::Planned(const Machine& machine, const Generation& generation) {
  const pb::Assignment::Layout& layout = LayoutOf(machine.plan->assignment(), generation.shards);
  return layout.shards_size() + layout.leaving_size() - Waived(layout, generation.id).size();
}

uint64_t MemoryAccount::BytesOf(uint64_t id) const {
  const auto found = std::ranges::find(generations_, id, &Generation::id);
  return found == generations_.end() ? 0 : found->bytes;
}

uint64_t MemoryAccount::LargestShard(uint32_t shards) const {
  uint64_t largest = 0;
  for (const Generation& one : generations_)
    largest = std::max(largest, one.shards == shards ? one.bytes : 0);
  return largest;
}

uint64_t MemoryAccount::Serving(Copies copies) const {
  uint64_t bytes = 0;
  for (const Generation& one : generations_) bytes += one.serves ? one.bytes * copies(one) : 0;
  return bytes;
}

uint64_t MemoryAccount::WithARollout(Copies copies) const {
  std::map<const pb::Record*, uint64_t> by_model;
  for (const Generation& one : generations_)
    by_model[one.record] = std::max(by_model[one.record], one.bytes * copies(one));
  return std::max(Serving(copies), MemoryForRollouts(by_model));
}

size_t MemoryAccount::SetsToFit(const Machine& machine, uint32_t shards) const {
  // A model that is resharded needs no finer cut of a layout that it has to itself.
  const auto is_resharded = [&](const Generation& one) {
    return one.shards != shards && absl::c_all_of(generations_, [&](const Generation& other) {
             return other.shards != shards || other.record == one.record;
           });
  };
  const auto too_few = [&](uint32_t sets) {
    return WithARollout([&](const Generation& one) { return is_resharded(one) ? 0 : one.ShareOf(sets); }) >
           Room(machine);
  };
  return *std::ranges::partition_point(std::views::iota(1U, shards), too_few);
}

}  // namespace genpin
