#include "simulation/fleet_machine.h"

#include <algorithm>
#include <ranges>

#include "rollout/record/fleet/assignment.h"

namespace genpin::simulation {
namespace {

// A copy that has only just become ready may be dropped by an order that was already on its way.
constexpr int kNewsSeconds = 4;

}  // namespace

void FleetMachine::Suffer(Trouble trouble, int now) {
  trouble_ = trouble;
  switch_at_ = now;
  stopped_ = stopped_in_good_order();
  running_ = running_ && trouble == Trouble::kUnreachable;
}

void FleetMachine::StopInGoodOrder(int until) {
  running_ = false;
  stopped_ = true;
  switch_at_ = until;
}

std::vector<uint32_t> FleetMachine::Step(const pb::Record& record, const Plans& plans, int now,
                                         std::mt19937_64& random) {
  const bool flaps = trouble_ == Trouble::kFlapping;
  if (trouble_ != Trouble::kDead && now >= switch_at_ && (flaps || !running_)) {
    running_ = !running_;
    switch_at_ = now + 1 + static_cast<int>(random() % (running_ ? 5 : 40));
    if (running_) member_.set_incarnation(random());
    started_ = now;
    copies_.clear();
  }
  if (!running_) return {};
  if (reachable()) last_reachable_ = now;

  const auto plan = plans.find(member_.name());
  if (plan != plans.end() && plan->second.assignment().version() != member_.assignment().version() &&
      MayFollow(Status(record), plan->second, record.config().shards())) {
    *member_.mutable_assignment() = plan->second.assignment();
  }
  if (plan != plans.end() && plan->second.incarnation() == member_.incarnation())
    cramped_for_ = plan->second.cramped_for().empty() ? 0 : plan->second.cramped_for(0);
  std::map<Key, Copy> before = std::exchange(copies_, {});
  const bool keeps_old = record.acknowledged() < record.floor().id();
  for (const pb::GenerationRef& generation :
       {record.floor(), keeps_old ? record.predecessor() : record.staged()}) {
    if (generation.id() == 0) continue;
    const uint32_t count = ShardCount(generation, record.config());
    const bool cramped = generation.id() == cramped_for_ && generation.id() > record.floor().id();
    for (const uint32_t shard : HeldShards(member_.assignment(), count, cramped)) {
      if (auto kept = before.extract({generation.id(), shard})) {
        copies_.insert(std::move(kept));
      } else if (generation.id() >= record.floor().id()) {
        copies_[{generation.id(), shard}] = {generation, kCatalogBytes / count, now};
      }
    }
  }
  std::vector<uint32_t> dropped;
  for (const auto& [key, copy] : before) {
    last_usable_.erase(key);
    if (key.first == record.floor().id() && reachable() &&
        copy.ready_since.value_or(now) + kNewsSeconds <= now)
      dropped.push_back(key.second);
  }
  if (!before.empty()) {
    for (Copy& copy : std::views::values(copies_)) copy.due = true;  // it may fit now
  }
  LoadSome(now, random);
  return dropped;
}

void FleetMachine::LoadSome(int now, std::mt19937_64& random) {
  uint64_t used = 0;
  for (const Copy& copy : std::views::values(copies_)) used += copy.ready_since ? copy.bytes : 0;
  uint64_t first = UINT64_MAX;  // the oldest generation that has work to do goes first
  for (auto& [key, copy] : copies_) {
    if (!copy.ready_since && copy.due) first = std::min(first, key.first);
    if (!copy.ready_since && key.first <= first &&
        (load_seconds_ ? now >= copy.wanted_since + *load_seconds_ : random() % 3 == 0)) {
      copy.due = false;
      copy.sized = trouble_ != Trouble::kFullDisk;
      copy.problem = !copy.sized ? "disk full" : used + copy.bytes > memory_ ? "out of memory" : "";
      if (copy.problem.empty()) {
        copy.ready_since = now;
        used += copy.bytes;
      }
    }
    if (copy.ready_since) last_usable_[key] = last_reachable_;
  }
}

bool FleetMachine::Usable(uint64_t generation, uint32_t shard, int since) const {
  const auto found = last_usable_.find({generation, shard});
  return found != last_usable_.end() && found->second >= since;
}

pb::NodeStatus FleetMachine::Status(const pb::Record& record) const {
  pb::NodeStatus status;
  *status.mutable_member() = member_;
  *status.mutable_floor() = record.floor();
  status.set_memory_limit(memory_);
  for (const auto& [key, copy] : copies_) {
    pb::GenerationStatus& held = *status.add_generations();
    *held.mutable_generation() = copy.generation;
    held.set_shard(key.second);
    held.set_state(copy.ready_since ? pb::GenerationStatus::READY : pb::GenerationStatus::PENDING);
    held.set_load_bytes(copy.sized ? copy.bytes : 0);
    held.set_problem(copy.problem);
  }
  return status;
}

}  // namespace genpin::simulation
