#include "roles/controller/cutover/copies.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <utility>

#include "rollout/record/fleet/assignment.h"
#include "rollout/record/fleet/readiness.h"
#include "rollout/record/keys.h"
#include "rollout/record/record.h"

namespace genpin {
namespace {

// It only has to grow as the node works. A new node loads the floor first.
uint64_t WorkDone(const pb::NodeStatus& node, const pb::Record& record) {
  uint64_t done = 0;
  for (const pb::GenerationStatus& held : node.generations()) {
    if (held.generation().id() >= record.floor().id()) done += held.bytes_done() + held.state();
  }
  return done;
}

bool HasAllShards(const pb::NodeStatus& replica, const pb::GenerationRef& generation,
                  const pb::Record& record) {
  const std::vector<uint32_t> shards =
      HeldShards(replica.member().assignment(), ShardCount(generation, record.config()));
  return !shards.empty() &&
         std::ranges::all_of(shards, [&](uint32_t shard) { return IsReady(replica, generation, shard); });
}

// The replicas that serve and lack the staged generation, where some gateway reaches no other copy of their
// shard. Its answers are whole now, and would be partial after the cutover.
Group OnlyCopiesInReach(const pb::Record& record, const std::vector<Group>& groups) {
  const auto serves = [&](const pb::NodeStatus* node) { return HasAllShards(*node, record.floor(), record); };
  Group needed;
  for (const pb::NodeStatus* gateway : Gateways(groups)) {
    const std::set<uint64_t> unreached(gateway->unreached().begin(), gateway->unreached().end());
    for (uint32_t shard = 0; !unreached.empty() && shard < ShardGroups(groups).size(); ++shard) {
      Group reached = groups[shard];
      std::erase_if(reached, [&](const pb::NodeStatus* node) {
        return unreached.contains(node->member().incarnation());
      });
      if (CountReady(reached, record.staged(), shard) == 0)
        std::ranges::copy_if(reached, std::back_inserter(needed), serves);
    }
  }
  return needed;
}

bool LacksMemoryBesideSpares(const pb::NodeStatus& node, const pb::Record& record, uint32_t shard) {
  const pb::GenerationStatus* const copy = FindCopy(node, record.staged(), shard);
  const auto is_spare = [&](const pb::GenerationStatus& held) {
    const auto& layout = LayoutOf(node.member().assignment(), ShardCount(held.generation(), record.config()));
    return held.state() == pb::GenerationStatus::READY &&
           std::ranges::binary_search(layout.leaving(), held.shard());
  };
  return copy != nullptr && copy->short_of_memory() && std::ranges::any_of(node.generations(), is_spare);
}

}  // namespace

void LoadWatch::Observe(const pb::Record& record, const LiveNodes& nodes, const LiveNodes& listed,
                        Instant now) {
  const pb::GenerationRef& staged = record.staged();
  std::vector<Group> groups = GroupsOf(nodes, record.config(), staged);
  if (!covered_at_ && Lacking(groups, staged, OneOfEach(groups)).empty()) {
    covered_at_ = now - waited_;
    for (const auto& [name, node] : nodes) awaited_.insert(node.member().incarnation());
  }
  if (covered_at_) waited_ = now - *covered_at_;
  overdue_ = covered_at_ && waited_ >= (StagedIsRollback(record) ? kRollbackPatience : kPatience);

  const Quorum quorum = record.fewer_copies_accepted() ? OneOfEach(groups) : WithoutStragglers(nodes, record);
  shortage_ = Lacking(groups, staged, quorum);
  const std::vector<Group> all = GroupsOf(listed, record.config(), staged);
  NoteProgress(record, all, now);
  NoteShortages(record, groups, quorum, now);
  NoteNeeded(record,
             covered_at_ && !record.fewer_copies_accepted() ? OnlyCopiesInReach(record, all) : Group(), now);

  // Others scan for a replica that is left behind, but a gateway refuses its callers.
  for (Group& group : groups | std::views::take(ShardGroups(groups).size())) {
    std::erase_if(
        group, [&](const pb::NodeStatus* node) { return !awaited_.contains(node->member().incarnation()); });
  }
  stragglers_ = overdue_ ? "" : Lacking(groups, staged, Everyone(groups));
}

void LoadWatch::NoteProgress(const pb::Record& record, const std::vector<Group>& groups, Instant now) {
  std::map<std::string, Progress> before = std::exchange(progress_, {});
  for (const Group& group : groups) {
    for (const pb::NodeStatus* node : group) {
      const std::string& name = node->member().name();
      if (progress_.contains(name)) continue;
      const uint64_t done = WorkDone(*node, record);
      progress_[name] = done > before[name].furthest ? Progress{done, now} : before[name];
    }
  }
}

void LoadWatch::NoteShortages(const pb::Record& record, const std::vector<Group>& groups,
                              const Quorum& quorum, Instant now) {
  const pb::GenerationRef& staged = record.staged();
  const bool keeps_spares = record.config().replicas() > 1 && !record.fewer_copies_accepted();
  stalled_ = spares_in_the_way_ = false;
  for (size_t index = 0; index < groups.size(); ++index) {
    const size_t ready = CountReady(groups[index], staged, index);
    const bool crowded =
        ready == 0 && keeps_spares && std::ranges::any_of(groups[index], [&](const auto* node) {
          return LacksMemoryBesideSpares(*node, record, index);
        });
    // No operator can make do with none, but one can let spare copies make room.
    if ((ready == 0 && !crowded) || ready >= quorum[index]) {
      short_since_.erase(index);
      continue;
    }
    Instant moved = short_since_.try_emplace(index, now).first->second;
    for (const pb::NodeStatus* node : groups[index]) {
      if (!IsReady(*node, staged, index)) moved = std::max(moved, progress_.at(node->member().name()).at);
    }
    if (now - moved < kPatience) continue;
    stalled_ = true;
    spares_in_the_way_ |= crowded;
  }
}

void LoadWatch::NoteNeeded(const pb::Record& record, const Group& needed, Instant now) {
  if (needed.empty()) return needed_since_.reset();
  if (!needed_since_) needed_since_ = now;
  if (!shortage_.empty()) return;
  Instant moved = *needed_since_;
  for (const pb::NodeStatus* node : needed) moved = std::max(moved, progress_.at(node->member().name()).at);
  stalled_ = now - moved >= kPatience;
  shortage_ = absl::StrCat(needed.front()->member().name(), " to be ready on generation ",
                           record.staged().id(), ", as a gateway reaches no other copy of its shards");
}

void LeaseWatch::Observe(const pb::Record& record, const LiveNodes& nodes, Instant now) {
  for (auto& [name, replica] : replicas_) {
    if (!nodes.contains(name) && !replica.vanished) replica.vanished = now;
  }
  std::erase_if(replicas_,
                [&](const auto& one) { return now - one.second.vanished.value_or(now) >= keys::kNodeLease; });
  for (const auto& [name, node] : nodes) {
    if (IsGateway(node) || !BelongsTo(node, record.config())) continue;
    const bool appeared = now_ && (!replicas_.contains(name) || replicas_[name].vanished);
    Replica& replica = replicas_[name];
    if (appeared && HasAllShards(node, record.floor(), record)) replica.returned = now;
    replica.vanished.reset();
    replica.assignment = node.member().assignment();
    replica.draining = node.member().draining();
    replica.ready_on = HasAllShards(node, record.staged(), record) ? record.staged().id() : 0;
  }
  now_ = now;
}

std::optional<uint32_t> LeaseWatch::ShardInDoubt(const pb::Record& record,
                                                 const std::vector<Group>& groups) const {
  const uint32_t shards = ShardGroups(groups).size();
  const Instant lease_ago = now_.value_or(Instant()) - keys::kNodeLease;
  std::vector<const pb::Assignment*> missing;
  for (const Replica& replica : std::views::values(replicas_)) {
    if (replica.vanished && !replica.draining && replica.ready_on != record.staged().id())
      missing.push_back(&replica.assignment);
  }
  for (uint32_t shard = 0; shard < shards; ++shard) {
    if (CountReady(groups[shard], record.staged(), shard) >= 2) continue;
    // Under another count, each new shard takes items from all of the old ones.
    const auto held_it = [&](const pb::Assignment* one) {
      return shards != ShardCount(record) || Holds(*one, shards, shard);
    };
    const auto has_returned = [&](const pb::NodeStatus* node) {
      return replicas_.at(node->member().name()).returned > lease_ago;
    };
    if (std::ranges::any_of(missing, held_it) || std::ranges::any_of(groups[shard], has_returned))
      return shard;
  }
  return std::nullopt;
}

}  // namespace genpin
