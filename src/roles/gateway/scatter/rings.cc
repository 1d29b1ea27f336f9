#include "roles/gateway/scatter/rings.h"

#include <algorithm>
#include <map>
#include <string_view>
#include <tuple>
#include <utility>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_map.h"
#include "absl/crc/crc32c.h"

namespace genpin {
namespace {

// Names and addresses run by rack, and neighbours on a ring should not fail together.
uint32_t PositionOf(const ReplicaEntry& entry) {
  return static_cast<uint32_t>(absl::ComputeCrc32c(entry.name)) * 0x9e3779b9U;
}

// Spreads each zone's copies evenly, so that every aperture has some of each. Gateways remember different
// ones that are not live, so those must not shift the others.
void Interleave(ReplicaList& copies) {
  absl::flat_hash_map<std::string_view, std::pair<double, double>> zones;  // the live ones so far, and all
  for (const auto& copy : copies) zones[copy->zone].second += copy->live ? 1 : 0;
  std::vector<std::tuple<double, std::string_view, size_t>> order;
  order.reserve(copies.size());
  for (const auto& copy : copies) {
    auto& [before, all] = zones[copy->zone];
    order.emplace_back((before + 0.5) / std::max(1., all), copy->zone, order.size());
    before += copy->live ? 1 : 0;
  }
  std::ranges::sort(order);
  ReplicaList interleaved;
  interleaved.reserve(copies.size());
  for (const auto& [place, zone, index] : order) interleaved.push_back(std::move(copies[index]));
  copies = std::move(interleaved);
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
      for (const size_t index : known->first.second) ring.copies.push_back(replicas[index]);
      Interleave(ring.copies);
      for (const auto& copy : ring.copies) ring.arcs.push_back(copy->live ? std::max(1U, copy->cores) : 0);
    }
    rings[known->second].shards.push_back(part.second);
  }
  return rings;
}

}  // namespace genpin
