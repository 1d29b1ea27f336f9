#include "rollout/record/fleet/short_status.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <string>
#include <utility>
#include <vector>

namespace genpin {
namespace {

constexpr int kMostListedSingly = 256;

// All but its shard and its sizes. One that is being fetched shows its own progress.
std::string KindOf(pb::GenerationStatus held) {
  if (held.state() == pb::GenerationStatus::FETCHING || held.has_repair()) return held.SerializeAsString();
  held.clear_shard();
  held.clear_bytes_done();
  held.clear_bytes_total();
  held.clear_load_bytes();
  return held.SerializeAsString();
}

}  // namespace

pb::NodeStatus Shortened(pb::NodeStatus status) {
  if (status.generations_size() <= kMostListedSingly) return status;
  google::protobuf::RepeatedPtrField<pb::GenerationStatus> copies;
  copies.Swap(status.mutable_generations());
  std::map<std::string, std::vector<const pb::GenerationStatus*>> kinds;
  for (const pb::GenerationStatus& held : copies) kinds[KindOf(held)].push_back(&held);
  for (const auto& alike : std::views::values(kinds)) {
    pb::GenerationStatus& all = *status.add_generations() = *alike.front();
    for (size_t index = 1; index < alike.size(); ++index) {
      all.add_further_shards(alike[index]->shard() - alike[index - 1]->shard());
      all.set_bytes_done(all.bytes_done() + alike[index]->bytes_done());
      all.set_bytes_total(all.bytes_total() + alike[index]->bytes_total());
      all.set_load_bytes(std::max(all.load_bytes(), alike[index]->load_bytes()));
    }
    all.set_bytes_done(all.bytes_done() / alike.size());
    all.set_bytes_total(all.bytes_total() / alike.size());
  }
  return status;
}

void Lengthen(pb::NodeStatus& status) {
  auto& copies = *status.mutable_generations();
  for (int index = 0, entries = copies.size(); index < entries; ++index) {
    google::protobuf::RepeatedField<uint32_t> distances;
    distances.Swap(copies[index].mutable_further_shards());
    uint32_t shard = copies[index].shard();
    for (const uint32_t distance : distances) (*copies.Add() = copies[index]).set_shard(shard += distance);
  }
  SortCopies(status);
}

void SortCopies(pb::NodeStatus& status) {
  auto& copies = *status.mutable_generations();
  std::sort(copies.pointer_begin(), copies.pointer_end(), [](const auto* a, const auto* b) {
    return std::pair(a->generation().id(), a->shard()) < std::pair(b->generation().id(), b->shard());
  });
}

}  // namespace genpin
