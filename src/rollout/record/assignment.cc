#include "rollout/record/assignment.h"

#include <algorithm>
#include <iterator>

#include "absl/algorithm/container.h"

namespace genpin {

uint32_t ShardCount(const pb::GenerationRef& generation, const pb::ClusterConfig& config) {
  return generation.shards() != 0 ? generation.shards() : config.shards();
}

uint32_t ShardCount(const pb::Record& record) {
  return ShardCount(record.floor().id() != 0 ? record.floor() : record.staged(), record.config());
}

const pb::Assignment::Layout& LayoutOf(const pb::Assignment& assignment, uint32_t shard_count) {
  const auto found =
      std::ranges::find(assignment.layouts(), shard_count, &pb::Assignment::Layout::shard_count);
  return found == assignment.layouts().end() ? pb::Assignment::Layout::default_instance() : *found;
}

std::vector<uint32_t> HeldShards(const pb::Assignment& assignment, uint32_t shard_count) {
  const pb::Assignment::Layout& layout = LayoutOf(assignment, shard_count);
  std::vector<uint32_t> shards;
  std::ranges::set_union(layout.shards(), layout.leaving(), std::back_inserter(shards));
  std::erase_if(shards, [&](uint32_t shard) { return shard >= shard_count; });
  return shards;
}

bool IsDrained(const pb::Record& record, const pb::Member& member) {
  return member.role() == pb::REPLICA && (absl::c_linear_search(record.drained(), member.name()) ||
                                          absl::c_linear_search(record.drained(), member.host()));
}

}  // namespace genpin
