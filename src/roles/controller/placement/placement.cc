#include "roles/controller/placement/placement.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <set>
#include <tuple>

#include "absl/algorithm/container.h"
#include "absl/hash/hash.h"
#include "rollout/record/fleet/assignment.h"
#include "rollout/record/fleet/reach.h"
#include "rollout/record/fleet/readiness.h"
#include "rollout/record/fleet/upgrade.h"

namespace genpin {
namespace {

using Layout = pb::Assignment::Layout;

// Of a node's limit. The rest is for requests.
constexpr double kMemoryForShards = 0.9;

// Doing without more would cost the fleet more than further sets do.
constexpr size_t kOneLeftOutIn = 8;

constexpr std::chrono::seconds kRecordRaisedWithin{15};

size_t DivideUp(size_t a, size_t b) { return (a + b - 1) / b; }

bool HopedFor(const Machine& machine) { return machine.failed_for < kGivenUpAfter; }

bool HasKnownMemory(const Machine& machine) {
  return machine.node != nullptr && !machine.drained && HopedFor(machine) &&
         machine.node->memory_limit() != 0;
}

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
void DropUnusedLayouts(const pb::Record& record, const pb::NodeStatus& node, pb::Assignment& assignment) {
  std::set<uint32_t> used = {ShardCount(record)};
  for (const pb::GenerationRef& generation : {record.staged(), record.predecessor()}) {
    if (generation.id() != 0) used.insert(ShardCount(generation, record.config()));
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
  return plan.cramped_for() == staged || IsCramped(node, record) ? staged : 0;
}

// Then etcd has gone back, and the record will be raised. If it is not, that node has another store.
bool IsBehindANode(const pb::Record& record, const LiveNodes& nodes) {
  return std::ranges::any_of(std::views::values(nodes), [&](const pb::NodeStatus& node) {
    return BelongsTo(node, record.config()) && node.floor().id() > record.floor().id();
  });
}

}  // namespace

// The placing of one shard count.
struct Placement::Round {
  const Layout& Of(const Machine& machine) const { return LayoutOf(machine.plan->assignment(), shards); }
  bool Has(const pb::GenerationRef& generation) const {
    return generation.id() != 0 && ShardCount(generation, record.config()) == shards;
  }
  size_t Count(auto which) const {
    return absl::c_count_if(machines, [&](const Machine& one) { return !one.drained && which(one); });
  }
  size_t PresentSets() const;
  uint64_t ShardBytes(uint64_t newest = UINT64_MAX) const;
  size_t ShardsThatFit(const Machine& machine, uint64_t shard_bytes) const;
  size_t SetsToFit(const Machine& machine, uint64_t shard_bytes) const;
  std::optional<size_t> SetsForMemory() const;
  std::vector<Machine> WithoutTheSmallest(size_t width) const;
  size_t SetsForZones(size_t width) const;
  bool Awaited(const Machine& machine) const { return machine.failed_for < patience; }
  std::vector<uint32_t> Loaded(const Machine& machine) const;
  void Assign(const Cut& cut, const std::vector<std::optional<uint32_t>>& sets) const;
  void StandIn() const;
  bool MustKeep(const Machine& machine, uint32_t shard, const std::vector<const Machine*>& owners) const;

  const pb::Record& record;
  const std::vector<Machine>& machines;
  const uint32_t shards;
  const std::set<uint32_t>& gateway_frames;
  const Reach& reach;
  Duration patience = kGivenUpAfter;  // before the sets become fewer for a machine that fails
};

// What most machines were last told, since one that returns may have missed a change. 0 if none has shards.
size_t Placement::Round::PresentSets() const {
  std::map<size_t, int> votes = {{0, 0}};
  for (const Machine& machine : machines) {
    const Layout& layout = Of(machine);
    if (machine.node == nullptr || layout.shards().empty()) continue;
    ++votes[std::clamp<size_t>(layout.sets() != 0 ? layout.sets() : shards / layout.shards_size(), 1,
                               shards)];
  }
  return std::ranges::max_element(votes, {}, [](const auto& vote) { return vote.second; })->first;
}

// The largest of the generations up to `newest`. 0 until some node knows.
uint64_t Placement::Round::ShardBytes(uint64_t newest) const {
  uint64_t bytes = 0;
  for (const Machine& machine : machines) {
    if (machine.node == nullptr) continue;
    for (const pb::GenerationStatus& held : machine.node->generations()) {
      if (Has(held.generation()) && held.generation().id() <= newest)
        bytes = std::max(bytes, held.load_bytes());
    }
  }
  return bytes;
}

// With two generations of each.
size_t Placement::Round::ShardsThatFit(const Machine& machine, uint64_t shard_bytes) const {
  if (!HasKnownMemory(machine) || shard_bytes == 0) return shards;
  const uint64_t limit = machine.node->memory_limit();
  const uint64_t room = std::min(static_cast<uint64_t>(kMemoryForShards * limit),
                                 limit - std::min(limit, machine.node->reserved_memory()));
  return room / (2 * shard_bytes);
}

// The fewest with which the machine's share fits.
size_t Placement::Round::SetsToFit(const Machine& machine, uint64_t shard_bytes) const {
  return DivideUp(shards, std::max<size_t>(1, ShardsThatFit(machine, shard_bytes)));
}

// The same for every machine. None until some node knows a shard's size.
std::optional<size_t> Placement::Round::SetsForMemory() const {
  if (Count(HasKnownMemory) == 0 || (!Has(record.floor()) && !Has(record.staged()))) return 1;
  const uint64_t shard_bytes = ShardBytes();
  if (shard_bytes == 0) return std::nullopt;
  size_t sets = 1;
  for (const Machine& machine : machines) sets = std::max(sets, SetsToFit(machine, shard_bytes));
  return sets;
}

// The machines, with a few of the smallest marked as drained if the rest then fit, or fit in fewer sets.
std::vector<Machine> Placement::Round::WithoutTheSmallest(size_t width) const {
  const uint64_t shard_bytes = ShardBytes();
  std::vector<size_t> needs;
  for (const Machine& machine : machines) {
    if (!machine.drained && HopedFor(machine)) needs.push_back(SetsToFit(machine, shard_bytes));
  }
  std::ranges::sort(needs, std::greater());
  const size_t spared = std::max<size_t>(1, needs.size() / kOneLeftOutIn);
  size_t most = SIZE_MAX;  // sets that a machine may need
  for (size_t out = 0; out <= spared && out < needs.size() && most > width; ++out) {
    if (needs[out] <= (needs.size() - out) / record.config().replicas()) most = needs[out];
  }
  std::vector<Machine> rest = machines;
  for (Machine& machine : rest) machine.drained |= SetsToFit(machine, shard_bytes) > most;
  return rest;
}

// The most, up to `width`, that can each have a member outside the largest zone. But a few stray machines
// must not reshape the fleet, so it gives up no more than half of the sets.
size_t Placement::Round::SetsForZones(size_t width) const {
  std::map<std::string_view, size_t> zones = {{"", 0}};
  for (const Machine& machine : machines) {
    if (!machine.drained && Awaited(machine)) ++zones[machine.plan->zone()];
  }
  const size_t count = Count(std::bind_front(&Round::Awaited, this));
  const size_t outside = count - std::ranges::max(std::views::values(zones));
  const size_t replicas = record.config().replicas();
  const size_t usual = std::min<size_t>({width, shards, count / replicas});
  if (replicas == 1 || outside >= usual || 2 * outside < usual) return width;
  const bool in_doubt = Count(std::mem_fn(&Machine::trusted)) < count;
  return std::clamp(in_doubt ? PresentSets() : 0, outside, width);
}

std::vector<uint32_t> Placement::Round::Loaded(const Machine& machine) const {
  std::vector<uint32_t> loaded = HeldShards(machine.plan->assignment(), shards);
  if (machine.node != nullptr && Has(record.floor()))
    std::erase_if(loaded, [&](uint32_t shard) { return !IsReady(*machine.node, record.floor(), shard); });
  return loaded;
}

void Placement::Update(const pb::Record& record, const LiveNodes& nodes, Instant now, Plans& plans,
                       const std::set<std::string>& doubted) {
  std::vector<Machine> machines = roll_call_.Take(record, nodes, now, plans);
  for (Machine& machine : machines)
    machine.proven = machine.proven && !doubted.contains(machine.node->member().name());
  behind_since_ = IsBehindANode(record, nodes) ? std::min(behind_since_, now) : Instant::max();
  if (behind_since_ <= now && now - behind_since_ < kRecordRaisedWithin) return;
  std::vector<std::string> before;
  before.reserve(machines.size());
  for (const Machine& machine : machines) {
    before.push_back(machine.plan->assignment().SerializeAsString());
    if (machine.node != nullptr) AddReadyCopies(record, *machine.node, *machine.plan->mutable_assignment());
  }
  std::set<uint32_t> counts = {ShardCount(record)};
  if (record.has_staged()) counts.insert(ShardCount(record.staged(), record.config()));
  std::set<uint32_t> gateway_frames;
  for (const pb::NodeStatus& node : std::views::values(nodes)) {
    if (IsGateway(node)) gateway_frames.insert(FramesOf(node));
  }
  const Reach reach(nodes, record.config());
  for (const uint32_t shards : counts) {
    const std::vector<Machine> fitting =
        Round{record, machines, shards, gateway_frames, reach}.WithoutTheSmallest(row_width_);
    Round round{record, fitting, shards, gateway_frames, reach};
    if (round.Count(HopedFor) >= 2 * round.PresentSets()) round.patience = kGivenUpWithSparesAfter;
    const std::optional<Cut> cut = ChooseCut(round);
    if (!cut) continue;
    round.Assign(*cut, ChooseSets(round, *cut));
    if (round.Has(record.floor())) round.StandIn();
  }
  for (size_t index = 0; index < machines.size(); ++index) {
    if (machines[index].node == nullptr) continue;
    const pb::NodeStatus& node = *machines[index].node;
    pb::NodePlan& plan = *machines[index].plan;
    pb::Assignment& assignment = *plan.mutable_assignment();
    DropUnusedLayouts(record, node, assignment);
    plan.set_cramped_for(CrampedFor(record, node, plan));
    if (assignment.SerializeAsString() != before[index]) assignment.set_version(assignment.version() + 1);
    if (assignment.version() != node.member().assignment().version() ||
        assignment.version() != plan.let_go().version() || !plan.has_let_go()) {
      *plan.mutable_let_go() = LossOf(node, assignment, record);
    }
  }
}

// The sets grow in number only for machines that are trusted, and shrink only for those that are given up.
std::optional<Cut> Placement::ChooseCut(const Round& round) const {
  const size_t present = round.PresentSets();
  const std::optional<size_t> for_memory = round.SetsForMemory();
  const size_t widest =
      std::min<size_t>(round.shards, std::max(round.SetsForZones(row_width_), for_memory.value_or(1)));
  const auto sets_of = [&](size_t machines) {
    return std::clamp<size_t>(machines / round.record.config().replicas(), 1, widest);
  };
  size_t wanted = sets_of(round.Count(std::mem_fn(&Machine::sound)));
  if (present != 0) {
    // After a loss of etcd, a machine that is still to come has no plan to show for it.
    const bool all_known = roll_call_.watched_for() >= kGivenUpAfter || !round.record.drained().empty() ||
                           !absl::c_all_of(round.machines, HopedFor);
    const size_t awaited = round.Count(std::bind_front(&Round::Awaited, &round));
    wanted = std::clamp(present, sets_of(round.Count(std::mem_fn(&Machine::trusted))),
                        all_known ? sets_of(awaited) : widest);
    // Fewer sets are of no use if they do not fit, or if no machine works.
    if (wanted < present && (wanted < for_memory.value_or(present) || round.Count(HopedFor) == 0))
      wanted = present;
    // Machines that have too much for their memory fail until this happens.
    wanted = std::max(
        wanted, std::min(for_memory.value_or(1), sets_of(round.Count(std::mem_fn(&Machine::reachable)))));
  }
  // While machines are joining, wait for the rest, unless a new layout has all that it can use.
  if (wanted != present && !roll_call_.settled() &&
      (present != 0 ||
       round.Count(std::mem_fn(&Machine::sound)) < widest * round.record.config().replicas())) {
    return std::nullopt;
  }
  return Cut{round.shards, static_cast<uint32_t>(wanted)};
}

std::vector<std::optional<uint32_t>> Placement::ChooseSets(const Round& round, const Cut& cut) {
  std::vector<std::optional<uint32_t>> sets;
  std::vector<Seat> seats;
  std::vector<size_t> seated;
  // A machine that moves needs the memory that a rollout, or its last move, may be using.
  const bool busy = round.record.has_staged() || round.Count([&](const Machine& one) {
    return one.sound && !round.Of(one).leaving().empty();
  }) > 0;
  // One that is awaited would undo on its return what was moved to even out the cores.
  const bool awaits = round.Count([&](const Machine& one) { return !one.sound && round.Awaited(one); }) > 0;
  Moves moves = awaits ? Moves::kForSpread : Moves::kForAny;
  if (busy) moves = Moves::kForCopies;
  if (!roll_call_.settled()) moves = Moves::kNever;
  for (const Machine& machine : round.machines) {
    const auto& owned = round.Of(machine).shards();
    std::optional<uint32_t>& set = sets.emplace_back();
    if (machine.drained) continue;
    set = cut.Match({owned.data(), owned.data() + owned.size()});
    if (machine.sound || (set && machine.failed_for < kPlaceKeptFor)) {
      const pb::NodePlan& plan = *machine.plan;
      seats.push_back({plan.host(), plan.zone(), plan.cores(), round.Loaded(machine), set,
                       /*present=*/machine.sound, machine.sound ? moves : Moves::kNever});
      seated.push_back(sets.size() - 1);
    } else if (!set) {
      // It counts for nothing, but needs shards to show that it works again.
      set = owned.empty() ? sets.size() % cut.sets : cut.SetOf(std::min(owned[0], cut.shards - 1));
    }
  }
  size_t hash = absl::HashOf(cut.sets);
  for (const Seat& seat : seats)
    hash = absl::HashOf(hash, seat.host, seat.zone, seat.cores, seat.set, seat.moves);
  if (at_rest_[cut.shards] == hash) return sets;
  FillSets(cut, round.record.config().replicas(), seats);
  bool moved = false;
  for (size_t index = 0; index < seats.size(); ++index)
    moved |= std::exchange(sets[seated[index]], seats[index].set) != seats[index].set;
  if (!moved) at_rest_[cut.shards] = hash;
  return sets;
}

void Placement::Round::Assign(const Cut& cut, const std::vector<std::optional<uint32_t>>& sets) const {
  std::vector<std::vector<const Machine*>> members(cut.sets);
  for (size_t index = 0; index < machines.size(); ++index) {
    if (sets[index] && machines[index].trusted) members[*sets[index]].push_back(&machines[index]);
  }
  for (size_t index = 0; index < machines.size(); ++index) {
    const Machine& machine = machines[index];
    if (machine.node == nullptr) continue;
    Layout layout;
    layout.set_shard_count(shards);
    layout.set_sets(cut.sets);
    if (sets[index])
      absl::c_copy(cut.ShardsOf(*sets[index]),
                   google::protobuf::RepeatedFieldBackInserter(layout.mutable_shards()));
    for (const uint32_t shard : HeldShards(machine.plan->assignment(), shards)) {
      const uint32_t set = cut.SetOf(shard);
      if (set != sets[index] && MustKeep(machine, shard, members[set])) layout.add_leaving(shard);
    }
    SetLayout(std::move(layout), *machine.plan->mutable_assignment());
  }
}

// Fewer sets move most machines' shards, so that waits in case a lost machine returns. Meanwhile others hold
// its shards beside their own, as ones that they are handing over to its set.
void Placement::Round::StandIn() const {
  std::set<uint32_t> bereft;
  for (const Machine& machine : machines) {
    if (!machine.drained && !HopedFor(machine))
      bereft.insert(Of(machine).shards().begin(), Of(machine).shards().end());
  }
  if (bereft.empty()) return;
  std::vector<size_t> copies(shards);
  std::vector<const Machine*> able;
  for (const Machine& machine : machines) {
    if (!HopedFor(machine)) continue;
    for (const uint32_t shard : HeldShards(machine.plan->assignment(), shards)) ++copies[shard];
    if (machine.trusted && !machine.drained) able.push_back(&machine);
  }
  // What serves goes before a staged generation, which may be too large for any machine.
  const uint64_t shard_bytes = ShardBytes(record.floor().id());
  for (const uint32_t shard : bereft) {
    if (shard >= shards || copies[shard] >= record.config().replicas()) continue;
    std::set<std::string_view> places;  // the hosts and zones that have a copy
    std::vector<const Machine*> free;
    for (const Machine* machine : able) {
      const Layout& layout = Of(*machine);
      if (Holds(machine->plan->assignment(), shards, shard)) {
        places.insert({machine->plan->host(), machine->plan->zone()});
      } else if (std::cmp_less(layout.shards_size() + layout.leaving_size(),
                               ShardsThatFit(*machine, shard_bytes))) {
        free.push_back(machine);
      }
    }
    if (free.empty()) continue;
    // Each further machine that stands in costs every request a frame.
    const Machine& chosen = *std::ranges::min(free, {}, [&](const Machine* one) {
      return std::tuple(places.count(one->plan->host()), places.count(one->plan->zone()),
                        Of(*one).leaving().empty(), -int64_t{one->plan->cores()});
    });
    AddLeaving(shards, shard, *chosen.plan->mutable_assignment());
  }
}

// The one rule by which a copy is let go.
bool Placement::Round::MustKeep(const Machine& machine, uint32_t shard,
                                const std::vector<const Machine*>& owners) const {
  const auto holds = [&](const pb::GenerationRef& generation) {
    return Has(generation) && IsReady(*machine.node, generation, shard);
  };
  // Whether fewer than `least` owners can be used, or none by the gateways that use this copy.
  const auto lacks = [&](const pb::GenerationRef& generation, size_t least) {
    auto usable = std::views::filter(owners, [&](const Machine* owner) {
      // No order to drop it may still be on its way.
      const pb::Assignment& followed = owner->node->member().assignment();
      return owner->proven && reach.Covers(*owner->node, *machine.node) &&
             IsReady(*owner->node, generation, shard) &&
             followed.version() == owner->plan->assignment().version() &&
             absl::c_binary_search(LayoutOf(followed, shards).shards(), shard);
    });
    const uint32_t frames = FramesOf(*machine.node);
    const auto alike = [&](const Machine* owner) { return FramesOf(*owner->node) == frames; };
    return std::cmp_less(std::ranges::distance(usable), least) ||
           (gateway_frames.contains(frames) && std::ranges::none_of(usable, alike));
  };
  const size_t replicas = record.config().replicas();
  // New owners never load the predecessor, which gateways may ask for until the acknowledgement.
  if (record.acknowledged() < record.floor().id() && holds(record.predecessor())) return true;
  // The commit may be counting on it.
  if (holds(record.staged()) && lacks(record.staged(), replicas) && !IsInTheWay(*machine.node, record, shard))
    return true;
  // One that was already leaving stays through a restart.
  const bool serves =
      holds(record.floor()) || (Has(record.floor()) && absl::c_binary_search(Of(machine).leaving(), shard));
  return serves && lacks(record.floor(), std::max(replicas, owners.size()));
}

}  // namespace genpin
