#include "roles/controller/placement/placement.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <tuple>

#include "absl/algorithm/container.h"
#include "absl/hash/hash.h"
#include "roles/controller/placement/handover.h"
#include "roles/controller/placement/set_count.h"
#include "roles/controller/placement/stand_ins.h"
#include "rollout/record/canary.h"
#include "rollout/record/fleet/assignment.h"
#include "rollout/record/fleet/reach.h"
#include "rollout/record/fleet/readiness.h"

namespace genpin {
namespace {

using Layout = pb::Assignment::Layout;

constexpr std::chrono::seconds kRecordRaisedWithin{15};

void SetLayout(Layout layout, pb::Assignment& assignment) {
  auto& layouts = *assignment.mutable_layouts();
  const auto place = std::ranges::find(layouts, layout.shard_count(), &Layout::shard_count);
  const bool empty = layout.shards().empty() && layout.leaving().empty();
  if (place == layouts.end()) {
    if (!empty) layouts.Add(std::move(layout));
  } else if (empty) {
    layouts.erase(place);
  } else {
    *place = std::move(layout);
  }
}

// A plan may lack a copy because it was made from an old status. So each copy that the node has stays in the
// plan, as one that is leaving, until it is let go in the light of this status.
void AddReadyCopies(const pb::ClusterConfig& config, const pb::NodeStatus& node, pb::Assignment& assignment) {
  const pb::Assignment& followed = node.member().assignment();
  for (const pb::GenerationStatus& held : node.generations()) {
    const uint64_t id = held.generation().id();
    const uint32_t count = ShardCount(held.generation(), config);
    if (held.state() == pb::GenerationStatus::READY && !HoldsCopy(assignment, id, count, held.shard()) &&
        HoldsCopy(followed, id, count, held.shard())) {
      AddCopy(id, count, held.shard(), assignment);
    }
  }
}

// This lets no copy go that is of use: a node unloads a generation by itself, and its layout goes afterwards.
// A rollback finds the predecessor's on the disks.
void DropUnusedLayouts(const Records& records, const pb::NodeStatus& node, pb::Assignment& assignment) {
  std::set<uint32_t> used = {ShardCount(records.Leading())};
  for (const pb::Record* one : records) {
    for (const pb::GenerationRef& generation : {one->floor(), one->staged(), one->predecessor()}) {
      if (generation.id() != 0) used.insert(ShardCount(generation, records.config()));
    }
  }
  for (const pb::GenerationStatus& held : node.generations()) {
    if (const uint64_t id = held.generation().id(); id >= records.Of(id).predecessor().id())
      used.insert(ShardCount(held.generation(), records.config()));
  }
  auto& layouts = *assignment.mutable_layouts();
  layouts.erase(std::remove_if(layouts.begin(), layouts.end(),
                               [&](const Layout& layout) { return !used.contains(layout.shard_count()); }),
                layouts.end());
}

bool HasOwnShards(const pb::NodeStatus& node, const pb::NodePlan& plan, const pb::Record& record,
                  const pb::GenerationRef& generation) {
  return generation.id() == 0 ||
         absl::c_all_of(LayoutOf(plan.assignment(), ShardCount(generation, record.config())).shards(),
                        [&](uint32_t shard) { return IsReady(node, generation, shard); });
}

// Of its own shards, a replica goes without a canary's only while that retreats, or a floor needs the memory.
void UpdateWaivers(const Records& records, const pb::NodeStatus& node, Layout& layout) {
  if (layout.waived().empty()) return;
  const bool lacks_a_floor = absl::c_any_of(node.generations(), [&](const pb::GenerationStatus& held) {
    return held.state() != pb::GenerationStatus::READY && records.IsFloor(held.generation().id());
  });
  std::map<uint64_t, pb::Member::Ready> used;
  for (const pb::Member::Ready& waived : layout.waived()) {
    const uint64_t id = waived.generation();
    const bool is_canary = records.RankOf(id).kind == Rank::kCanary;
    if (!is_canary && !records.IsFloor(id)) continue;
    const bool own_too = is_canary && (lacks_a_floor || !records.Serves(id));
    for (const uint32_t shard : waived.shards()) {
      if (absl::c_binary_search(layout.leaving(), shard) ||
          (own_too && absl::c_binary_search(layout.shards(), shard)))
        used[id].add_shards(shard);
    }
  }
  // Where it goes without a floor's copy, it has no memory planned for the next generation's.
  for (const pb::Record* record : records) {
    const pb::GenerationRef& staged = record->staged();
    if (staged.id() == 0 || StagedIsCanary(*record) || !used.contains(record->floor().id()) ||
        ShardCount(staged, records.config()) != layout.shard_count())
      continue;
    for (const uint32_t shard : used.at(record->floor().id()).shards()) {
      if (!IsReady(node, staged, shard)) used[staged.id()].add_shards(shard);
    }
  }
  layout.clear_waived();
  for (const auto& [id, waived] : used) (*layout.add_waived() = waived).set_generation(id);
}

// A shard that must stay for the floor's sake would take memory twice, which the move that frees it may need.
// That holds until the replica has all of its own shards, or the copies would be loaded and dropped in turn.
std::vector<uint64_t> CrampedFor(const Records& records, const pb::NodeStatus& node,
                                 const pb::NodePlan& plan) {
  std::vector<uint64_t> ids;
  for (const pb::Record* record : records) {
    const pb::GenerationRef& staged = record->staged();
    if (staged.id() == 0 || StagedIsCanary(*record) ||
        LayoutOf(plan.assignment(), ShardCount(staged, records.config())).leaving().empty())
      continue;
    const bool still =
        absl::c_linear_search(plan.cramped_for(), staged.id()) &&
        !(HasOwnShards(node, plan, *record, staged) && HasOwnShards(node, plan, *record, record->floor()));
    if (still || IsCramped(node, *record)) ids.push_back(staged.id());
  }
  return ids;
}

// Then etcd has gone back, and the record will be raised. If it is not, that node has another store.
bool IsBehindANode(const Records& records, const LiveNodes& nodes) {
  return std::ranges::any_of(std::views::values(nodes), [&](const pb::NodeStatus& node) {
    return BelongsTo(node, records.config()) && absl::c_any_of(records, [&](const pb::Record* record) {
             return FloorOf(node, records.ModelOf(*record).text()) > record->floor().id();
           });
  });
}

std::vector<uint32_t> Loaded(const LayoutTurn& turn, const Machine& machine) {
  std::vector<uint32_t> loaded = HeldShards(machine.plan->assignment(), turn.shards);
  if (machine.node == nullptr || turn.serving.empty()) return loaded;
  std::erase_if(loaded, [&](uint32_t shard) {
    return absl::c_none_of(turn.serving, [&](const auto& one) { return IsReady(*machine.node, one, shard); });
  });
  return loaded;
}

// A stand-in for a model that nobody can load holds nothing.
bool HandsOver(const LayoutTurn& turn, const Machine& machine) {
  return absl::c_any_of(turn.Of(machine).leaving(), [&](uint32_t shard) {
    return !machine.keeps_failing || absl::c_any_of(turn.serving, [&](const pb::GenerationRef& one) {
      return HoldsCopy(machine.plan->assignment(), one.id(), turn.shards, shard) &&
             !machine.CannotLoad(one, shard);
    });
  });
}

// A machine that moves holds two sets' shards for a while, or trades them one copy at a time. It takes no
// third, and unless a set lacks copies, no memory that a rollout needs.
Moves MovesOf(const LayoutTurn& turn, const Machine& machine) {
  if (!machine.works()) return Moves::kNever;
  if (HandsOver(turn, machine)) return Moves::kBack;
  const MemoryAccount& account = turn.account;
  const auto planned = [&](const MemoryAccount::Generation& one) {
    return MemoryAccount::Planned(machine, one);
  };
  const auto two_sets = [&](const MemoryAccount::Generation& one) {
    return one.shards == turn.shards ? std::min<size_t>(turn.shards, (2 * planned(one)) + 1) : planned(one);
  };
  const uint64_t bytes = turn.records.AnyStaged()
                             ? account.WithARollout(two_sets)
                             : account.Serving(planned) + account.LargestShard(turn.shards);
  return bytes <= MemoryAccount::Room(machine) ? Moves::kForAny : Moves::kForCopies;
}

// The most that is worth doing in this fleet.
Moves MovesIn(const LayoutTurn& turn, const RollCall& roll_call) {
  if (roll_call.incomplete()) return Moves::kNever;
  if (roll_call.most_fail() && std::ranges::any_of(turn.machines, &Machine::out_of_reach))
    return Moves::kForCopies;
  // While machines come and go, each newcomer evens the sets out a little at no cost.
  const bool churning = absl::c_any_of(turn.machines, [](const Machine& one) {
    return one.plan->replaced() && one.standing == Standing::kPlaceKept;
  });
  return churning ? Moves::kForLargeGains : Moves::kForAny;
}

// One that is out of memory is let off each model's copy as soon as that has its successors. Any other waits
// for all, since every gateway hears of each change.
void AddLeaving(const LayoutTurn& turn, const Machine& machine, uint32_t shard,
                std::span<const uint64_t> needed, Layout& layout) {
  if (needed.empty()) return;
  layout.add_leaving(shard);
  for (const pb::GenerationRef& one : turn.serving) {
    if (machine.full && std::ranges::count(needed, one.id()) == 0)
      WaiveCopy(one.id(), turn.shards, shard, *machine.plan->mutable_assignment());
  }
}

void Assign(const LayoutTurn& turn, const std::vector<std::optional<uint32_t>>& sets, Handover& handover) {
  const Cut& cut = turn.cut;
  std::vector<std::vector<const Machine*>> members(cut.sets);
  for (size_t index = 0; index < sets.size(); ++index) {
    if (sets[index] && turn.machines[index].trusted) members[*sets[index]].push_back(&turn.machines[index]);
  }
  for (size_t index = 0; index < sets.size(); ++index) {
    const Machine& machine = turn.machines[index];
    // Other shards would not bring a machine into reach.
    if (machine.node == nullptr ||
        (machine.out_of_reach && sets[index] && !turn.Of(machine).shards().empty()))
      continue;
    Layout layout;
    layout.set_shard_count(turn.shards);
    layout.set_sets(cut.sets);
    if (sets[index])
      absl::c_copy(cut.ShardsOf(*sets[index]),
                   google::protobuf::RepeatedFieldBackInserter(layout.mutable_shards()));
    for (const uint32_t shard : HeldShards(machine.plan->assignment(), turn.shards)) {
      const uint32_t set = cut.SetOf(shard);
      if (set != sets[index])
        AddLeaving(turn, machine, shard, handover.MustKeep(turn, machine, shard, members[set]), layout);
    }
    *layout.mutable_waived() = turn.Of(machine).waived();
    SetLayout(std::move(layout), *machine.plan->mutable_assignment());
  }
}

pb::LetGo LetGoOf(const Records& records, const pb::NodeStatus& node, const pb::Assignment& assignment) {
  pb::LetGo let_go = LossOf(node, assignment, records.config().shards());
  if (let_go.copies().empty()) return let_go;
  for (const pb::Record* record : records) {
    const ModelName& model = records.ModelOf(*record);
    if (model.is_default()) let_go.set_floor(record->floor().id());
    pb::LetGo::Floor& floor = *let_go.add_floors();
    floor.set_model(model.text());
    floor.set_id(record->floor().id());
  }
  return let_go;
}

// `before` is the assignment as it was when the turn began.
void Conclude(const Records& records, const pb::NodeStatus& node, const std::string& before,
              pb::NodePlan& plan) {
  pb::Assignment& assignment = *plan.mutable_assignment();
  DropUnusedLayouts(records, node, assignment);
  for (Layout& layout : *assignment.mutable_layouts()) UpdateWaivers(records, node, layout);
  const std::vector<uint64_t> cramped_for = CrampedFor(records, node, plan);
  plan.mutable_cramped_for()->Assign(cramped_for.begin(), cramped_for.end());
  if (assignment.SerializeAsString() != before) assignment.set_version(assignment.version() + 1);
  if (assignment.version() != node.member().assignment().version() ||
      assignment.version() != plan.let_go().version() || !plan.has_let_go()) {
    *plan.mutable_let_go() = LetGoOf(records, node, assignment);
  }
}

}  // namespace

pb::PlacementReport Placement::Update(const Records& records, const LiveNodes& nodes, Instant now,
                                      Plans& plans, const std::set<std::string>& doubted) {
  const Reach reach(nodes, records.config());
  std::vector<Machine> machines = roll_call_.Take(records, nodes, reach, now, plans);
  pb::PlacementReport report;
  report.set_most_fail(roll_call_.most_fail());
  behind_since_ = IsBehindANode(records, nodes) ? std::min(behind_since_, now) : Instant::max();
  if (behind_since_ <= now && now - behind_since_ < kRecordRaisedWithin) return report;

  joins_.Observe(absl::c_count_if(machines, [](const Machine& one) { return one.reachable; }), now);
  std::vector<std::string> before;
  before.reserve(machines.size());
  for (Machine& machine : machines) {
    before.push_back(machine.plan->assignment().SerializeAsString());
    if (machine.node == nullptr) continue;
    machine.current = machine.current && !doubted.contains(machine.node->member().name());
    machine.full = relief_.IsFull(records, machine);
    AddReadyCopies(records.config(), *machine.node, *machine.plan->mutable_assignment());
  }
  // Had etcd just been lost under an earlier leader, no drain and no long failure would be on record.
  const bool all_known =
      roll_call_.watched_for() >= kExpectedFor || !records.drained().empty() ||
      absl::c_any_of(machines, [](const Machine& one) { return one.standing > Standing::kExpected; });
  const bool losses_known = all_known && !roll_call_.incomplete() && !roll_call_.most_fail();
  const uint32_t shown = ShardCount(records.Leading());
  std::set<uint32_t> counts = {shown};
  for (const pb::GenerationRef& generation : records.Wanted())
    counts.insert(ShardCount(generation, records.config()));

  const MemoryAccount account(records, machines);
  Handover handover(nodes, reach);
  std::vector<LayoutTurn> turns;
  turns.reserve(counts.size());
  for (const uint32_t shards : counts) {
    LayoutTurn& turn = turns.emplace_back(LayoutTurn{records, account, machines, shards, losses_known});
    pb::PlacementReport unshown;
    pb::PlacementReport& reasons = shards == shown ? report : unshown;
    LeaveOutTheSmallest(turn, row_width_, reasons);
    turn.cut.sets = ChooseSetCount(turn, row_width_, joins_, reasons);
    if (turn.cut.sets != 0) Assign(turn, ChooseSets(turn), handover);
  }
  relief_.Update({records, nodes, machines, account, handover}, now);
  if (!roll_call_.incomplete()) PlaceStandIns(turns);
  for (size_t index = 0; index < machines.size(); ++index) {
    if (const Machine& one = machines[index]; one.node != nullptr)
      Conclude(records, *one.node, before[index], *one.plan);
  }
  return report;
}

std::vector<std::optional<uint32_t>> Placement::ChooseSets(const LayoutTurn& turn) {
  const Cut& cut = turn.cut;
  std::vector<std::optional<uint32_t>> sets;
  std::vector<Seat> seats;
  std::vector<size_t> seated;
  const Moves most = MovesIn(turn, roll_call_);
  size_t hash = absl::HashOf(cut.sets);
  for (const Machine& machine : turn.machines) {
    const auto& owned = turn.Of(machine).shards();
    std::optional<uint32_t>& set = sets.emplace_back();
    if (machine.drained) continue;
    set = cut.Match({owned.data(), owned.data() + owned.size()});
    // One that had too many shards for its memory may do with those of a new cut.
    const bool is_recut = !set && machine.full && machine.reachable;
    if (machine.works() || is_recut || (set && machine.standing != Standing::kGivenUp)) {
      const pb::NodePlan& plan = *machine.plan;
      const Moves moves = std::min(most, MovesOf(turn, machine));
      // While most are out of reach, those fill their sets as before.
      const Standing standing =
          is_recut || (roll_call_.most_fail() && machine.out_of_reach) ? Standing::kWorks : machine.standing;
      seats.push_back({plan.host(), plan.zone(), plan.cores(), {}, set, standing, moves});
      seated.push_back(sets.size() - 1);
      hash = absl::HashOf(hash, plan.host(), plan.zone(), plan.cores(), set, standing, moves);
      if (moves == Moves::kBack) hash = absl::HashOf(hash, Loaded(turn, machine));
    } else if (!set) {
      // It counts for nothing, but needs shards to show that it works again.
      set = owned.empty() ? sets.size() % cut.sets : cut.SetOf(std::min(owned[0], cut.shards - 1));
    }
  }
  if (at_rest_[cut.shards] == hash) return sets;
  for (size_t index = 0; index < seats.size(); ++index)
    seats[index].loaded = Loaded(turn, turn.machines[seated[index]]);
  FillSets(cut, turn.replicas(), seats);
  bool moved = false;
  for (size_t index = 0; index < seats.size(); ++index)
    moved |= std::exchange(sets[seated[index]], seats[index].set) != seats[index].set;
  if (!moved) at_rest_[cut.shards] = hash;
  return sets;
}

}  // namespace genpin
