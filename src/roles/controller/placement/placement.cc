#include "roles/controller/placement/placement.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <tuple>

#include "absl/algorithm/container.h"
#include "absl/hash/hash.h"
#include "roles/controller/placement/handover.h"
#include "roles/controller/placement/set_count.h"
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

void AddLeaving(uint32_t shard_count, uint32_t shard, pb::Assignment& assignment) {
  Layout layout = LayoutOf(assignment, shard_count);
  layout.set_shard_count(shard_count);
  layout.add_leaving(shard);
  absl::c_sort(*layout.mutable_leaving());
  SetLayout(std::move(layout), assignment);
}

// A plan may lack a copy because it was made from an old status. So each copy that the node has stays in the
// plan, as one that is leaving, until it is let go in the light of this status.
void AddReadyCopies(const pb::Record& record, const pb::NodeStatus& node, pb::Assignment& assignment) {
  for (const pb::GenerationStatus& held : node.generations()) {
    const uint32_t count = ShardCount(held.generation(), record.config());
    if (held.state() == pb::GenerationStatus::READY && !Holds(assignment, count, held.shard()) &&
        Holds(node.member().assignment(), count, held.shard())) {
      AddLeaving(count, held.shard(), assignment);
    }
  }
}

// This lets no copy go that is of use: a node unloads a generation by itself, and its layout goes afterwards.
// A rollback finds the predecessor's on the disks.
void DropUnusedLayouts(const Records& records, const pb::NodeStatus& node, pb::Assignment& assignment) {
  const pb::Record& record = records.OfDefaultModel();
  std::set<uint32_t> used = {ShardCount(record)};
  for (const pb::Record* one : records) {
    for (const pb::GenerationRef& generation : {one->floor(), one->staged(), one->predecessor()}) {
      if (generation.id() != 0) used.insert(ShardCount(generation, record.config()));
    }
  }
  for (const pb::GenerationStatus& held : node.generations()) {
    if (held.generation().id() >= record.predecessor().id())
      used.insert(ShardCount(held.generation(), record.config()));
  }
  auto& layouts = *assignment.mutable_layouts();
  layouts.erase(std::remove_if(layouts.begin(), layouts.end(),
                               [&](const Layout& layout) { return !used.contains(layout.shard_count()); }),
                layouts.end());
}

// A shard that must stay for the floor's sake would take memory twice, which the move that frees it may need.
// Once that has happened it holds for the rollout, or the copies would be loaded and dropped in turn.
uint64_t CrampedFor(const pb::Record& record, const pb::NodeStatus& node, const pb::NodePlan& plan) {
  const uint64_t staged = record.staged().id();
  if (staged == 0 ||
      LayoutOf(plan.assignment(), ShardCount(record.staged(), record.config())).leaving().empty())
    return 0;
  return absl::c_linear_search(plan.cramped_for(), staged) || IsCramped(node, record) ? staged : 0;
}

// Then etcd has gone back, and the record will be raised. If it is not, that node has another store.
bool IsBehindANode(const pb::Record& record, const LiveNodes& nodes) {
  return std::ranges::any_of(std::views::values(nodes), [&](const pb::NodeStatus& node) {
    return BelongsTo(node, record.config()) && node.floor().id() > record.floor().id();
  });
}

std::vector<uint32_t> Loaded(const LayoutTurn& turn, const Machine& machine) {
  std::vector<uint32_t> loaded = HeldShards(machine.plan->assignment(), turn.shards);
  if (machine.node != nullptr && turn.Has(turn.record.floor()))
    std::erase_if(loaded,
                  [&](uint32_t shard) { return !IsReady(*machine.node, turn.record.floor(), shard); });
  return loaded;
}

// A machine that moves holds two sets' shards for a while. It takes no third, and unless a set lacks copies,
// no memory that a rollout needs.
Moves MovesOf(const LayoutTurn& turn, const Machine& machine) {
  if (!machine.works()) return Moves::kNever;
  const Layout& layout = turn.Of(machine);
  if (!layout.leaving().empty()) return Moves::kBack;
  const size_t two_sets = std::min<size_t>(turn.shards, (2 * layout.shards_size()) + 1);
  const bool has_room =
      !turn.records.AnyStaged() || turn.ShardsThatFit(machine, turn.shard_bytes) >= two_sets;
  return has_room ? Moves::kForAny : Moves::kForCopies;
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

void Assign(const LayoutTurn& turn, const Cut& cut, const std::vector<std::optional<uint32_t>>& sets,
            Handover& handover) {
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
      if (set != sets[index] && handover.MustKeep(turn, machine, shard, members[set]))
        layout.add_leaving(shard);
    }
    SetLayout(std::move(layout), *machine.plan->mutable_assignment());
  }
}

// Those that nobody serves or is about to, first. Then those that are short even of the copies expected back.
std::vector<uint32_t> ShardsInNeed(const LayoutTurn& turn) {
  std::vector<size_t> kept(turn.shards);
  std::vector<size_t> expected(turn.shards);
  for (const Machine& machine : turn.machines) {
    for (const uint32_t shard : HeldShards(machine.plan->assignment(), turn.shards)) {
      kept[shard] += machine.standing <= Standing::kPlaceKept && !machine.plan->replaced() ? 1 : 0;
      expected[shard] += machine.standing <= Standing::kExpected && !machine.drained ? 1 : 0;
    }
  }
  std::vector<uint32_t> needy;
  for (uint32_t shard = 0; shard < turn.shards; ++shard) {
    if (kept[shard] == 0 || (turn.losses_known && expected[shard] < turn.record.config().replicas()))
      needy.push_back(shard);
  }
  std::ranges::stable_partition(needy, [&](uint32_t shard) { return kept[shard] == 0; });
  return needy;
}

// Fewer sets move most machines' shards, so that waits in case lost machines return. Meanwhile others hold
// their shards beside their own, as ones that they are handing over to the shard's set.
void StandIn(const LayoutTurn& turn, const Cut& cut) {
  const std::vector<uint32_t> needy = ShardsInNeed(turn);
  if (needy.empty()) return;
  // What serves goes before a staged generation, which may be too large for any machine.
  const uint64_t shard_bytes = turn.ShardBytes(/*only_floors=*/true);
  const auto held = [&](const Machine& one) {
    return turn.Of(one).shards_size() + turn.Of(one).leaving_size();
  };
  for (const uint32_t shard : needy) {
    std::set<std::string_view> places;  // the hosts and zones that have a copy
    std::vector<const Machine*> free;
    for (const Machine& machine : turn.machines) {
      if (!machine.trusted || machine.drained) continue;
      if (Holds(machine.plan->assignment(), turn.shards, shard)) {
        places.insert({machine.plan->host(), machine.plan->zone()});
      } else if (std::cmp_less(held(machine), turn.ShardsThatFit(machine, shard_bytes))) {
        free.push_back(&machine);
      }
    }
    if (free.empty()) continue;
    // Each further machine that stands in for a set costs every request a frame.
    const Machine& chosen = *std::ranges::min(free, {}, [&](const Machine* one) {
      const bool is_further = absl::c_none_of(
          turn.Of(*one).leaving(), [&](uint32_t other) { return cut.SetOf(other) == cut.SetOf(shard); });
      return std::tuple(places.count(one->plan->host()), places.count(one->plan->zone()), is_further,
                        held(*one) / std::max<double>(1, one->plan->cores()));
    });
    AddLeaving(turn.shards, shard, *chosen.plan->mutable_assignment());
  }
}

// `before` is the assignment as it was when the turn began.
void Conclude(const Records& records, const pb::NodeStatus& node, const std::string& before,
              pb::NodePlan& plan) {
  pb::Assignment& assignment = *plan.mutable_assignment();
  const pb::Record& record = records.OfDefaultModel();
  DropUnusedLayouts(records, node, assignment);
  const uint64_t cramped = CrampedFor(record, node, plan);
  plan.clear_cramped_for();
  if (cramped != 0) plan.add_cramped_for(cramped);
  if (assignment.SerializeAsString() != before) assignment.set_version(assignment.version() + 1);
  if (assignment.version() != node.member().assignment().version() ||
      assignment.version() != plan.let_go().version() || !plan.has_let_go()) {
    *plan.mutable_let_go() = LossOf(node, assignment, record);
  }
}

}  // namespace

pb::PlacementReport Placement::Update(const Records& records, const LiveNodes& nodes, Instant now,
                                      Plans& plans, const std::set<std::string>& doubted) {
  const pb::Record& record = records.OfDefaultModel();
  const Reach reach(nodes, record.config());
  std::vector<Machine> machines = roll_call_.Take(record, nodes, reach, now, plans);
  for (Machine& machine : machines)
    machine.proven = machine.proven && !doubted.contains(machine.node->member().name());
  pb::PlacementReport report;
  report.set_most_fail(roll_call_.most_fail());
  behind_since_ = IsBehindANode(record, nodes) ? std::min(behind_since_, now) : Instant::max();
  if (behind_since_ <= now && now - behind_since_ < kRecordRaisedWithin) return report;

  joins_.Observe(absl::c_count_if(machines, [](const Machine& one) { return one.reachable; }), now);
  std::vector<std::string> before;
  before.reserve(machines.size());
  for (const Machine& machine : machines) {
    before.push_back(machine.plan->assignment().SerializeAsString());
    if (machine.node != nullptr) AddReadyCopies(record, *machine.node, *machine.plan->mutable_assignment());
  }
  // Had etcd just been lost under an earlier leader, no drain and no long failure would be on record.
  const bool all_known =
      roll_call_.watched_for() >= kExpectedFor || !record.drained().empty() ||
      absl::c_any_of(machines, [](const Machine& one) { return one.standing > Standing::kExpected; });
  std::set<uint32_t> counts = {ShardCount(record)};
  for (const pb::GenerationRef& generation : records.Wanted()) {
    if (generation.id() != 0) counts.insert(ShardCount(generation, record.config()));
  }
  Handover handover(nodes, reach);
  for (const uint32_t shards : counts) {
    LayoutTurn turn{record, machines, shards,
                    all_known && !roll_call_.incomplete() && !roll_call_.most_fail(), records};
    pb::PlacementReport unshown;
    pb::PlacementReport& reasons = shards == ShardCount(record) ? report : unshown;
    LeaveOutTheSmallest(turn, row_width_, reasons);
    const Cut cut{shards, static_cast<uint32_t>(ChooseSetCount(turn, row_width_, joins_, reasons))};
    if (cut.sets == 0) continue;
    Assign(turn, cut, ChooseSets(turn, cut), handover);
    if (turn.Serves() && !roll_call_.incomplete()) StandIn(turn, cut);
  }
  for (size_t index = 0; index < machines.size(); ++index) {
    if (const Machine& one = machines[index]; one.node != nullptr)
      Conclude(records, *one.node, before[index], *one.plan);
  }
  return report;
}

std::vector<std::optional<uint32_t>> Placement::ChooseSets(const LayoutTurn& turn, const Cut& cut) {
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
    if (machine.works() || (set && machine.standing != Standing::kGivenUp)) {
      const pb::NodePlan& plan = *machine.plan;
      const Moves moves = std::min(most, MovesOf(turn, machine));
      // While most are out of reach, those fill their sets as before.
      const Standing standing =
          roll_call_.most_fail() && machine.out_of_reach ? Standing::kWorks : machine.standing;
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
  FillSets(cut, turn.record.config().replicas(), seats);
  bool moved = false;
  for (size_t index = 0; index < seats.size(); ++index)
    moved |= std::exchange(sets[seated[index]], seats[index].set) != seats[index].set;
  if (!moved) at_rest_[cut.shards] = hash;
  return sets;
}

}  // namespace genpin
