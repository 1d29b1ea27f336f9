#include "roles/gateway/scatter/rings.h"

#include <algorithm>
#include <map>
#include <utility>

#include "absl/container/btree_map.h"
#include "absl/crc/crc32c.h"

namespace genpin {
namespace {

// Names and addresses run by zone, and neighbours on a ring should not fail together.
uint32_t PositionOf(const ReplicaEntry& entry) {
  return static_cast<uint32_t>(absl::ComputeCrc32c(entry.name)) * 0x9e3779b9U;
}

}  // namespace

std::vector<Ring> RingsOf(const ReplicaList& replicas) {
  std::vector<std::pair<uint32_t, size_t>> order;
  order.reserve(replicas.size());
  for (const auto& entry : replicas) order.emplace_back(PositionOf(*entry), order.size());
  std::ranges::sort(order);

  // By a count of shards, and one of them.
  absl::btree_map<std::pair<uint32_t, uint32_t>, std::vector<size_t>> holders;
  for (const auto& [position, index] : order) {
    const auto& held = replicas[index]->held;
    if (std::ranges::all_of(held, [](const auto& layout) { return layout.second.empty(); }))
      holders[{0, 0}].push_back(index);
    for (const auto& [count, shards] : held) {
      for (const uint32_t shard : shards) holders[{count, shard}].push_back(index);
    }
  }

  std::vector<Ring> rings;
  std::map<std::pair<uint32_t, std::vector<size_t>>, size_t> numbers;
  for (auto& [part, indices] : holders) {
    const auto [known, is_new] = numbers.try_emplace({part.first, std::move(indices)}, rings.size());
    if (is_new) {
      Ring& ring = rings.emplace_back(part.first);
      for (const size_t index : known->first.second) {
        ring.copies.push_back(replicas[index]);
        ring.arcs.push_back(replicas[index]->live ? std::max(1U, replicas[index]->cores) : 0);
      }
    }
    rings[known->second].shards.push_back(part.second);
  }
  return rings;
}

}  // namespace genpin
