#include "rollout/record/fleet/assignment.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <set>

#include "absl/algorithm/container.h"
#include "absl/functional/function_ref.h"
#include "rollout/record/model_name.h"

namespace genpin {
namespace {

// Calls `visit` with each ready copy that is not in the assignment.
void ForEachLoss(const pb::NodeStatus& node, const pb::Assignment& assignment, uint32_t usual_shards,
                 absl::FunctionRef<void(uint64_t generation, uint32_t shard)> visit) {
  for (const pb::GenerationStatus& held : node.generations()) {
    const uint32_t shards = held.generation().shards();
    if (held.state() == pb::GenerationStatus::READY &&
        !HoldsCopy(assignment, held.generation().id(), shards != 0 ? shards : usual_shards, held.shard())) {
      visit(held.generation().id(), held.shard());
    }
  }
}

void Insert(uint32_t shard, google::protobuf::RepeatedField<uint32_t>& ascending) {
  if (absl::c_binary_search(ascending, shard)) return;
  ascending.Add(shard);
  std::inplace_merge(ascending.begin(), ascending.end() - 1, ascending.end());
}

pb::Assignment::Layout& LayoutWith(uint32_t shard_count, uint32_t shard, pb::Assignment& assignment) {
  auto& layouts = *assignment.mutable_layouts();
  const auto found = std::ranges::find(layouts, shard_count, &pb::Assignment::Layout::shard_count);
  pb::Assignment::Layout& layout = found == layouts.end() ? *layouts.Add() : *found;
  layout.set_shard_count(shard_count);
  if (!absl::c_binary_search(layout.shards(), shard)) Insert(shard, *layout.mutable_leaving());
  return layout;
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

std::span<const uint32_t> Waived(const pb::Assignment::Layout& layout, uint64_t generation) {
  const auto found = std::ranges::find(layout.waived(), generation, &pb::Member::Ready::generation);
  if (found == layout.waived().end()) return {};
  return {found->shards().data(), static_cast<size_t>(found->shards_size())};
}

std::vector<uint32_t> HeldCopies(const pb::Assignment& assignment, uint64_t generation, uint32_t shard_count,
                                 bool cramped) {
  std::vector<uint32_t> shards = HeldShards(assignment, shard_count, cramped);
  const std::span<const uint32_t> waived = Waived(LayoutOf(assignment, shard_count), generation);
  std::erase_if(shards, [&](uint32_t shard) { return std::ranges::binary_search(waived, shard); });
  return shards;
}

bool HoldsCopy(const pb::Assignment& assignment, uint64_t generation, uint32_t shard_count, uint32_t shard) {
  return Holds(assignment, shard_count, shard) &&
         !std::ranges::binary_search(Waived(LayoutOf(assignment, shard_count), generation), shard);
}

void AddCopy(uint64_t generation, uint32_t shard_count, uint32_t shard, pb::Assignment& assignment) {
  for (pb::Member::Ready& waived : *LayoutWith(shard_count, shard, assignment).mutable_waived()) {
    auto& shards = *waived.mutable_shards();
    if (waived.generation() == generation)
      shards.erase(std::remove(shards.begin(), shards.end(), shard), shards.end());
  }
}

void WaiveCopy(uint64_t generation, uint32_t shard_count, uint32_t shard, pb::Assignment& assignment) {
  auto& all = *LayoutWith(shard_count, shard, assignment).mutable_waived();
  const auto found = std::ranges::find(all, generation, &pb::Member::Ready::generation);
  pb::Member::Ready& waived = found == all.end() ? *all.Add() : *found;
  waived.set_generation(generation);
  Insert(shard, *waived.mutable_shards());
}

uint64_t FloorOf(const pb::NodeStatus& node, std::string_view model) {
  if (model == ModelName().text()) return node.floor().id();
  const auto found = std::ranges::find(node.models(), model, &pb::ModelStatus::name);
  return found == node.models().end() ? 0 : found->floor().id();
}

pb::LetGo LossOf(const pb::NodeStatus& node, const pb::Assignment& assignment, uint32_t usual_shards) {
  std::map<uint64_t, std::set<uint32_t>> lost;
  ForEachLoss(node, assignment, usual_shards,
              [&](uint64_t generation, uint32_t shard) { lost[generation].insert(shard); });
  pb::LetGo loss;
  loss.set_version(assignment.version());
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
  const auto is_known = [&](const pb::ModelStatus& model) {
    const auto floor = std::ranges::find(let_go.floors(), model.name(), &pb::LetGo::Floor::model);
    return model.floor().id() <= (floor == let_go.floors().end() ? 0 : floor->id());
  };
  const bool current = let_go.floor() >= node.floor().id() &&
                       (let_go.floors().empty() || absl::c_all_of(node.models(), is_known));
  bool named = true;
  ForEachLoss(node, next, usual_shards, [&](uint64_t generation, uint32_t shard) {
    const auto copies = std::ranges::find(let_go.copies(), generation, &pb::Member::Ready::generation);
    named =
        named && current && copies != let_go.copies().end() && absl::c_binary_search(copies->shards(), shard);
  });
  return named;
}

bool IsDrained(const pb::Record& record, const pb::Member& member) {
  return member.role() == pb::REPLICA && (absl::c_linear_search(record.drained(), member.name()) ||
                                          absl::c_linear_search(record.drained(), member.host()));
}

}  // namespace genpin
