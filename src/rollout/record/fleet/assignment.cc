#include "rollout/record/fleet/assignment.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <set>

#include "absl/algorithm/container.h"
#include "absl/functional/function_ref.h"

namespace genpin {
namespace {

// Calls `visit` with each ready copy that is not in the assignment.
void ForEachLoss(const pb::NodeStatus& node, const pb::Assignment& assignment, uint32_t usual_shards,
                 absl::FunctionRef<void(uint64_t generation, uint32_t shard)> visit) {
  for (const pb::GenerationStatus& held : node.generations()) {
    const uint32_t shards = held.generation().shards();
    if (held.state() == pb::GenerationStatus::READY &&
        !Holds(assignment, shards != 0 ? shards : usual_shards, held.shard())) {
      visit(held.generation().id(), held.shard());
    }
  }
}

}  // namespace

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

std::vector<uint32_t> HeldShards(const pb::Assignment& assignment, uint32_t shard_count, bool cramped) {
  const pb::Assignment::Layout& layout = LayoutOf(assignment, shard_count);
  std::vector<uint32_t> shards;
  std::ranges::set_union(layout.shards(), cramped ? layout.shards() : layout.leaving(),
                         std::back_inserter(shards));
  std::erase_if(shards, [&](uint32_t shard) { return shard >= shard_count; });
  return shards;
}

bool Holds(const pb::Assignment& assignment, uint32_t shard_count, uint32_t shard) {
  const pb::Assignment::Layout& layout = LayoutOf(assignment, shard_count);
  return absl::c_binary_search(layout.shards(), shard) || absl::c_binary_search(layout.leaving(), shard);
}

pb::LetGo LossOf(const pb::NodeStatus& node, const pb::Assignment& assignment, const pb::Record& record) {
  std::map<uint64_t, std::set<uint32_t>> lost;
  ForEachLoss(node, assignment, record.config().shards(),
              [&](uint64_t generation, uint32_t shard) { lost[generation].insert(shard); });
  pb::LetGo loss;
  loss.set_version(assignment.version());
  if (!lost.empty()) loss.set_floor(record.floor().id());
  for (const auto& [generation, shards] : lost) {
    pb::Member::Ready& copies = *loss.add_copies();
    copies.set_generation(generation);
    copies.mutable_shards()->Add(shards.begin(), shards.end());
  }
  return loss;
}

bool MayFollow(const pb::NodeStatus& node, const pb::NodePlan& plan, uint32_t usual_shards) {
  const pb::Assignment& next = plan.assignment();
  if (!plan.has_assignment() || plan.incarnation() != node.member().incarnation() ||
      next.version() < node.member().assignment().version()) {
    return false;
  }
  const pb::LetGo& let_go = plan.let_go();
  if (!plan.has_let_go() || let_go.version() != next.version()) return true;
  bool named = true;
  ForEachLoss(node, next, usual_shards, [&](uint64_t generation, uint32_t shard) {
    const auto copies = std::ranges::find(let_go.copies(), generation, &pb::Member::Ready::generation);
    named = named && let_go.floor() >= node.floor().id() && copies != let_go.copies().end() &&
            absl::c_binary_search(copies->shards(), shard);
  });
  return named;
}

bool IsDrained(const pb::Record& record, const pb::Member& member) {
  return member.role() == pb::REPLICA && (absl::c_linear_search(record.drained(), member.name()) ||
                                          absl::c_linear_search(record.drained(), member.host()));
}

}  // namespace genpin
