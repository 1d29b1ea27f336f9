#include "simulation/fleet_machine.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "absl/algorithm/container.h"
#include "rollout/record/fleet/assignment.h"

namespace genpin::simulation {
namespace {

// A copy that has only just become ready may be dropped by an order that was already on its way.
constexpr int kNewsSeconds = 4;
constexpr char kOutOfMemory[] = "out of memory";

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

std::vector<FleetMachine::Key> FleetMachine::Step(const Records& records, const Plans& plans, int now,
                                                  std::mt19937_64& random) {
  const bool flaps = trouble_ == Trouble::kFlapping;
  if (trouble_ != Trouble::kDead && now >= switch_at_ && (flaps || !running_)) {
    running_ = !running_;
    switch_at_ = now + 1 + static_cast<int>(random() % (running_ ? 5 : 40));
    if (running_) member_.set_incarnation(random());
    started_ = now;
    copies_.clear();
    right_of_way_.emplace(/*gateway=*/false);
  }
  if (!running_) return {};
  if (reachable()) last_reachable_ = now;

  FollowPlan(records, plans);
  std::map<Key, Copy> gone = std::exchange(copies_, {});
  for (const pb::Record* record : records) FollowRecord(*record, now, gone);
  if (gives_way_) GiveWay(now, gone);
  std::vector<Key> dropped;
  for (const auto& [key, copy] : gone) {
    last_usable_.erase(key);
    if (reachable() && copy.ready_since.value_or(now) + kNewsSeconds <= now) dropped.push_back(key);
  }
  const bool freed = absl::c_any_of(gone, [](const auto& one) { return one.second.ready_since.has_value(); });
  for (Copy& copy : std::views::values(copies_)) {
    copy.due |= !gone.empty();  // it may fit now
    if (gives_way_ && freed && copy.problem == kOutOfMemory) copy.problem.clear();
  }
  LoadSome(now, random);
  return dropped;
}

void FleetMachine::FollowPlan(const Records& records, const Plans& plans) {
  if (!plans.contains(member_.name())) return;
  const pb::NodePlan& plan = plans.at(member_.name());
  if (plan.assignment().version() != member_.assignment().version() &&
      MayFollow(Status(records), plan, records.config().shards())) {
    *member_.mutable_assignment() = plan.assignment();
  }
  if (plan.incarnation() == member_.incarnation())
    cramped_for_.assign(plan.cramped_for().begin(), plan.cramped_for().end());
}

void FleetMachine::FollowRecord(const pb::Record& record, int now, std::map<Key, Copy>& before) {
  const bool keeps_old = record.acknowledged() < record.floor().id();
  for (const pb::GenerationRef& generation :
       {record.floor(), keeps_old ? record.predecessor() : record.staged(), record.canary().generation()}) {
    const uint64_t id = generation.id();
    if (id == 0) continue;
    const uint32_t count = ShardCount(generation, record.config());
    const Rank rank = Rank::Of(id, record);
    const bool cramped = absl::c_linear_search(cramped_for_, id) && !rank.serves();
    for (const uint32_t shard : HeldCopies(member_.assignment(), id, count, cramped)) {
      if (auto kept = before.extract({id, shard})) {
        kept.mapped().rank = rank;
        copies_.insert(std::move(kept));
      } else if (id == record.floor().id() || id == record.staged().id()) {
        copies_.try_emplace({id, shard}, Copy{.generation = generation,
                                              .bytes = sizes_.at(generation.manifest()) / count,
                                              .wanted_since = now,
                                              .rank = rank});
      }
    }
  }
}

void FleetMachine::GiveWay(int now, std::map<Key, Copy>& gone) {
  std::map<std::string_view, RightOfWay::Demand> demands;  // by manifest
  for (const auto& [key, copy] : copies_) {
    RightOfWay::Demand& demand =
        demands.try_emplace(copy.generation.manifest(), RightOfWay::Demand{copy.rank}).first->second;
    if (demand.rank != copy.rank) continue;
    const auto& own = LayoutOf(member_.assignment(), copy.generation.shards()).shards();
    demand.bytes += copy.sized && absl::c_binary_search(own, key.second) ? copy.bytes : 0;
    demand.held += copy.ready_since ? copy.bytes : 0;
    ++(copy.ready_since ? demand.resident : demand.lacking);
    demand.short_of_memory |= copy.problem == kOutOfMemory;
  }
  const auto all = std::views::values(demands);
  const RightOfWay::Yield yield = right_of_way_->Next({all.begin(), all.end()}, UsedMemory(), memory_,
                                                      Instant() + std::chrono::seconds(now));
  withheld_ = yield.ids;
  for (auto copy = copies_.begin(); yield.now && copy != copies_.end();) {
    const auto one = copy++;
    if (absl::c_linear_search(yield.ids, one->first.first)) gone.insert(copies_.extract(one));
  }
}

// Two ids of one manifest share their memory.
uint64_t FleetMachine::UsedMemory() const {
  std::set<std::pair<std::string_view, uint32_t>> counted;
  uint64_t used = 0;
  for (const auto& [key, copy] : copies_) {
    if (copy.ready_since && counted.emplace(copy.generation.manifest(), key.second).second)
      used += copy.bytes;
  }
  return used;
}

void FleetMachine::LoadSome(int now, std::mt19937_64& random) {
  std::map<std::pair<Rank, Key>, Copy*> in_order;
  for (auto& [key, copy] : copies_) {
    if (!copy.ready_since) in_order[{copy.rank, key}] = &copy;
  }
  std::optional<Rank> first;  // that has work to do
  for (Copy* copy : std::views::values(in_order)) {
    if (!first && copy->due) first = copy->rank;
    if (first && copy->rank != first) break;
    if (load_seconds_ ? now < copy->wanted_since + *load_seconds_ : random() % 3 != 0) continue;
    copy->due = false;
    copy->sized = trouble_ != Trouble::kFullDisk;
    copy->ready_since = now;
    copy->problem = !copy->sized ? "disk full" : UsedMemory() > memory_ ? kOutOfMemory : "";
    if (!copy->problem.empty()) copy->ready_since.reset();
  }
  for (const auto& [key, copy] : copies_) {
    if (copy.ready_since) last_usable_[key] = last_reachable_;
    if (copy.problem == kOutOfMemory) last_short_ = now;
  }
}

bool FleetMachine::Usable(uint64_t generation, uint32_t shard, int since) const {
  const auto found = last_usable_.find({generation, shard});
  return found != last_usable_.end() && found->second >= since;
}

pb::NodeStatus FleetMachine::Status(const Records& records) const {
  pb::NodeStatus status;
  *status.mutable_member() = member_;
  for (const pb::Record* record : records) {
    const ModelName& model = records.ModelOf(*record);
    if (!model.is_default()) status.add_models()->set_name(model.text());
    *(model.is_default() ? status.mutable_floor() : status.mutable_models()->rbegin()->mutable_floor()) =
        record->floor();
  }
  status.set_memory_limit(memory_);
  for (const auto& [key, copy] : copies_) {
    pb::GenerationStatus& held = *status.add_generations();
    *held.mutable_generation() = copy.generation;
    held.set_shard(key.second);
    const bool ready = copy.ready_since && !absl::c_linear_search(withheld_, key.first);
    held.set_state(ready ? pb::GenerationStatus::READY : pb::GenerationStatus::PENDING);
    held.set_load_bytes(copy.sized ? copy.bytes : 0);
    held.set_problem(copy.problem);
    held.set_short_of_memory(copy.problem == kOutOfMemory);
  }
  return status;
}

}  // namespace genpin::simulation
