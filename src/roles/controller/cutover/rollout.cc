#include "roles/controller/cutover/rollout.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <set>
#include <span>
#include <utility>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "roles/controller/cutover/attribute_hold.h"
#include "rollout/record/canary.h"
#include "rollout/record/fleet/readiness.h"
#include "rollout/record/fleet/upgrade.h"
#include "rollout/record/keys.h"
#include "rollout/record/objections.h"

namespace genpin {
namespace {

// From a probe's end, so that one that waits out its timeout is reported too.
constexpr std::chrono::milliseconds kProbeRetry{1500};
// By then, those that were dead at the first probe have long left etcd. A spare that is silent still has died
// since, or is cut off from this controller alone. It was ready, so the cutover takes nothing from it.
// One that answers without the generation is awaited for as long as it does.
constexpr Duration kLongestWaitForSpares = 2 * keys::kNodeLease;
// Each new value of a wait is a write to etcd. No wait that ends by itself is longer than this.
constexpr std::chrono::seconds kWaitStep{3};
constexpr std::chrono::seconds kLongestNotedWait{60};

// A node only learns of a fence that was committed, so one that is ahead of etcd shows a restore.
Fence HighestCommitted(const pb::Record& record, const LiveNodes& nodes, const RolloutMemory& memory) {
  Fence highest = memory.in_store;
  highest.Raise(memory.stamped);
  for (const auto& [name, node] : nodes) {
    if (BelongsTo(node, record.config())) highest.Raise(FenceOf(node));
  }
  return highest;
}

std::optional<Step> ClaimRecord(pb::Record record, const LiveNodes& nodes, const RolloutMemory& memory) {
  if (const Fence committed = HighestCommitted(record, nodes, memory); !FenceOf(record).Covers(committed)) {
    CatchUp(record, committed);
    return step::Rewrite{record,
                         absl::StrCat("etcd had gone back; raised it to generation ", record.floor().id(),
                                      " and takedown list ", record.takedowns())};
  }
  if (memory.epoch != record.epoch()) return step::Rewrite{record, "took over the rollout"};
  if (memory.stamped != FenceOf(record)) return step::Rewrite{record};
  return std::nullopt;
}

// Marker first, then the wait, then the acknowledgement. Waits overlap, so a stream of takedowns
// cannot put off an earlier acknowledgement.
std::optional<Step> AdvanceFence(pb::Record record, const RolloutMemory& memory, Instant now) {
  for (const RolloutMemory::Mark& mark : memory.marks | std::views::reverse) {
    if (now - mark.at < AcknowledgementWait(record.config())) continue;
    Acknowledge(record, mark.fence);
    return step::Rewrite{
        record,
        absl::StrCat("acknowledged generation ", mark.fence.floor.id, " and takedown list ",
                     mark.fence.takedowns,
                     mark.fence.canary.id == 0 ? "" : absl::StrCat(", with canary ", mark.fence.canary.id))};
  }
  const Fence fence = FenceOf(record);
  const bool marked = !memory.marks.empty() && memory.marks.back().fence == fence;
  if (!marked && !IsAcknowledged(record, fence)) return step::WriteMarker{fence};
  return std::nullopt;
}

// The staged generation, and all that is known of it.
struct Candidate {
  const pb::Record& record;
  const LiveNodes& nodes;
  const std::vector<Group> groups;
  const pb::Traffic peak;
  const RolloutMemory::Staged& memory;
  const Instant now;
  const LeaseWatch& leases;
  const std::vector<std::string>& attributes_in_use;

  bool is_judged() const { return record.floor().id() != 0; }
  ItemObjections items() const { return memory.items.value_or(ItemObjections()); }
};

// Nothing that a hold rests on gets better with time: the trial's result and the peak are in the record.
pb::Traffic PeakToCarry(const pb::Record& record, const pb::Traffic& recent) {
  if (!record.has_held_at()) return recent;
  pb::Traffic peak = record.held_at();
  peak.set_requests_per_second(std::max(peak.requests_per_second(), recent.requests_per_second()));
  peak.set_other_replica_cores(std::max(peak.other_replica_cores(), recent.other_replica_cores()));
  peak.set_other_gateway_cores(std::max(peak.other_gateway_cores(), recent.other_gateway_cores()));
  return peak;
}

// What --accept-cost names, but for memory: cost, latency and size.
std::vector<Objection> Costs(const Candidate& it, const pb::TrialReport& trial) {
  const Profiles& profiles = *it.memory.profiles;
  const bool rollback = StagedIsRollback(it.record);
  // A rollback's trial times nothing.
  std::vector<Objection> found = DoesNotFit(profiles, rollback ? pb::TrialReport() : trial, it.peak,
                                            it.groups, rollback ? kRollbackTolerance : kTolerance);
  if (!rollback) {
    found.insert(found.end(), {{objection::kSmall, LosesCatalog(profiles)},
                               {objection::kSlow, IsTooSlow(profiles, trial, it.peak, Gateways(it.groups))}});
  }
  return found;
}

// What counts against replacing the serving generation.
std::vector<Objection> Comparisons(const Candidate& it, const pb::TrialReport& trial) {
  std::vector<Objection> found;
  if (!it.record.cost_accepted()) found = Costs(it, trial);
  found.push_back({objection::kAttributes,
                   LacksAttributes(*it.memory.profiles, it.nodes, it.attributes_in_use, it.record)});
  found.push_back({objection::kRequiredFilter, DropsRequiredFilters(*it.memory.profiles)});
  found.push_back({objection::kRefusals, RefusesMore(trial)});
  if (!StagedIsRollback(it.record)) {
    found.insert(found.end(), {{objection::kRolledBack, WasRolledBack(*it.memory.profiles)},
                               {objection::kOlder, IsOlder(*it.memory.profiles, it.record)},
                               {objection::kQuality, AnswersWorse(*it.memory.profiles)},
                               {objection::kQuality, WasComparedWithAnother(*it.memory.profiles, it.record)},
                               {objection::kFreshGap, it.items().fresh_gap},
                               {objection::kStoppedGateways, StopsGateways(it.record.trial(), it.nodes)}});
  }
  return found;
}

// Those that have not been accepted.
std::vector<Objection> Objections(const Candidate& it, const pb::TrialReport& trial) {
  std::vector<Objection> found;
  if (it.is_judged()) found = Comparisons(it, trial);
  // These hold even a first generation.
  if (!StagedIsRollback(it.record)) {
    found.push_back({objection::kLostWrites, it.items().lost_writes});
    found.push_back({objection::kQuality, LooksUnwritten(*it.memory.profiles)});
    found.push_back({objection::kQuality, IsDoubted(*it.memory.profiles)});
    if (!it.record.cost_accepted()) found.push_back({objection::kMemory, it.memory.crowding});
  }
  std::erase_if(found,
                [&](const Objection& one) { return one.text.empty() || IsAccepted(it.record, one.name); });
  return found;
}

// The objection is in the record before it is shown, so that `genpin accept` can release it alone.
Step WaitOrGoWithout(const Candidate& it, std::string_view objection, std::string_view what,
                     std::string_view effect = "go on without") {
  pb::Record record = it.record;
  if (Object(record, {std::string(objection)})) return step::Rewrite{record};
  return step::Wait{pb::WAIT_OPERATOR, absl::StrCat(what, ", or ", AcceptCommand(record), " to ", effect)};
}

std::optional<Step> AwaitUpgrades(const Candidate& it) {
  if (IsAccepted(it.record, objection::kOldNodes)) return std::nullopt;
  const std::string unable = CannotRead(it.nodes, it.record);
  if (unable.empty()) return std::nullopt;
  return WaitOrGoWithout(it, objection::kOldNodes, unable);
}

// These holds end without an operator.
bool IsEndedByWrites(std::string_view name) {
  return name == objection::kFreshGap || name == objection::kLostWrites;
}

std::optional<Step> LiftHoldForItems(const Candidate& it) {
  if (std::ranges::none_of(it.record.objections(), IsEndedByWrites)) return std::nullopt;
  pb::Record record = it.record;
  record.clear_objections();
  record.clear_held_at();
  return step::Rewrite{record, absl::StrCat("generation ", it.memory.id, " lacks no write now")};
}

std::optional<Step> AwaitCoverage(const Candidate& it) {
  std::string lacking = Lacking(it.groups, it.record.staged(), OneOfEach(it.groups));
  if (lacking.empty()) return std::nullopt;
  // What is held goes last for memory, and may get none until the hold ends.
  if (it.memory.items == ItemObjections() && std::ranges::all_of(it.record.objections(), IsEndedByWrites)) {
    if (std::optional<Step> lift = LiftHoldForItems(it)) return lift;
  }
  if (it.memory.loading.spares_are_in_the_way())
    return WaitOrGoWithout(it, objection::kCopies, lacking, "let spare copies make room");
  return step::Wait{pb::WAIT_NODES, std::move(lacking)};
}

std::optional<Step> AwaitItemLog(const Candidate& it) {
  if (it.memory.items || StagedIsRollback(it.record)) return std::nullopt;
  return step::Wait{pb::WAIT_NODES, "the controller to compare it with the item log"};
}

Step Hold(const Candidate& it, const std::vector<Objection>& objections) {
  std::vector<std::string> names;
  std::vector<std::string> texts;
  for (const Objection& one : objections) {
    if (std::ranges::count(names, one.name) == 0) names.emplace_back(one.name);
    texts.push_back(one.text);
  }
  const std::string why = absl::StrCat("generation ", it.memory.id, " ", absl::StrJoin(texts, ", and "));
  pb::Record record = it.record;
  if (!Object(record, names) && record.has_held_at())
    return step::Wait{pb::WAIT_OPERATOR, absl::StrCat(AcceptCommand(record), " or `genpin abort`: ", why)};
  *record.mutable_held_at() = it.peak;
  return step::Rewrite{record, "holding the rollout: " + why};
}

std::optional<Step> HoldIfUnfit(const Candidate& it) {
  if (!it.is_judged() && StagedIsRollback(it.record)) return std::nullopt;
  if (!it.memory.profiles) return step::ReadProfiles{};
  const std::vector<Objection> objections = Objections(it, it.record.trial().result());
  return objections.empty() ? LiftHoldForItems(it) : Hold(it, objections);
}

// The bake judges a canary by its own requests. The others may have begun to use an attribute since it
// opened.
std::optional<Step> HoldPromotion(const Candidate& it) {
  if (!StagedIsCanary(it.record) || IsAccepted(it.record, objection::kAttributes)) return std::nullopt;
  if (!it.memory.profiles) return step::ReadProfiles{};
  const std::string lacking = LacksAttributes(*it.memory.profiles, it.nodes, it.attributes_in_use, it.record);
  if (lacking.empty()) return std::nullopt;
  return Hold(it, {{objection::kAttributes, lacking}});
}

std::optional<Step> AwaitCopies(const Candidate& it) {
  const LoadWatch& loading = it.memory.loading;
  if (loading.is_stalled()) return WaitOrGoWithout(it, objection::kCopies, loading.shortage());
  if (!loading.shortage().empty()) return step::Wait{pb::WAIT_QUORUM, loading.shortage()};
  if (!loading.stragglers().empty()) return step::Wait{pb::WAIT_STRAGGLERS, loading.stragglers()};
  return std::nullopt;
}

std::optional<Step> AwaitEveryRelease(const Candidate& it) {
  const std::string stranded = Stranded(it.nodes, it.record);
  if (stranded.empty() || IsAccepted(it.record, objection::kOldNodes)) return std::nullopt;
  return WaitOrGoWithout(it, objection::kOldNodes, stranded);
}

std::optional<Step> FollowTrial(const Candidate& it, const std::optional<TrialStep>& next) {
  if (!next) return std::nullopt;
  if (const auto* text = std::get_if<std::string>(&*next)) return step::Wait{pb::WAIT_TRIAL, *text};
  if (const auto* obstacle = std::get_if<Obstacle>(&*next))
    return WaitOrGoWithout(it, obstacle->objection, obstacle->what);
  pb::Record record = it.record;
  *record.mutable_trial() = std::get<pb::Trial>(*next);
  if (!record.trial().has_result()) return step::Rewrite{record};
  return step::Rewrite{record,
                       absl::StrCat("tried generation ", it.memory.id, " on ",
                                    record.trial().result().requests() - record.trial().result().unanswered(),
                                    " live requests")};
}

// While the last replicas load, so that it seldom costs a slow rollback any time.
std::optional<Step> TryRollback(const Candidate& it) {
  if (!it.is_judged() || !StagedIsRollback(it.record)) return std::nullopt;
  return FollowTrial(
      it, NextRollbackTrialStep(it.record, it.nodes, it.memory.loading.is_overdue(), it.memory.trial));
}

std::optional<Step> TryOnLiveTraffic(const Candidate& it) {
  if (!it.is_judged() || StagedIsRollback(it.record)) return std::nullopt;
  return FollowTrial(
      it, NextTrialStep(it.record, it.nodes, it.peak, it.memory.trial,
                        [&](const pb::TrialReport& trial) { return !Objections(it, trial).empty(); }));
}

std::optional<Step> AwaitUnlistedSpares(const Candidate& it) {
  if (!it.is_judged() || it.record.fewer_copies_accepted() || it.record.config().replicas() < 2)
    return std::nullopt;
  const std::optional<uint32_t> shard = it.leases.ShardInDoubt(it.record, it.groups);
  if (!shard) return std::nullopt;
  return step::Wait{pb::WAIT_SPARE,
                    absl::StrCat("a second replica of shard ", *shard, " to report to etcd again")};
}

// The first group that has fewer ready nodes among the replies than its quorum.
std::optional<size_t> FirstUnconfirmed(const LiveNodes& replies, const pb::Record& record,
                                       const Quorum& quorum) {
  const std::vector<Group> replied = GroupsOf(replies, record.config(), record.staged());
  for (size_t index = 0; index < quorum.size(); ++index) {
    if (CountReady(replied[index], record.staged(), index) < quorum[index]) return index;
  }
  return std::nullopt;
}

// Statuses outlive a dead node by its lease, so only direct answers allow a commit.
std::optional<Step> ConfirmByProbe(const Candidate& it) {
  const pb::Record& record = it.record;
  if (const auto& probe = it.memory.probe; probe) {
    const LiveNodes& alive = it.memory.probed_in_vain <= kLongestWaitForSpares ? it.nodes : probe->replies;
    const Quorum quorum =
        record.fewer_copies_accepted() ? OneOfEach(it.groups) : KeepingSpares(alive, record);
    const std::optional<size_t> unheard = FirstUnconfirmed(probe->replies, record, OneOfEach(it.groups));
    const std::optional<size_t> index = unheard ? unheard : FirstUnconfirmed(probe->replies, record, quorum);
    if (!index && it.now - probe->began < kProbeLife) return std::nullopt;
    if (index && it.now - probe->ended < kProbeRetry) {
      const std::string who =
          &it.groups[*index] == &Gateways(it.groups)
              ? "a gateway"
              : absl::StrCat(quorum[*index] > 1 ? "two replicas" : "a replica", " of shard ", *index);
      return step::Wait{
          unheard ? pb::WAIT_PROBE : pb::WAIT_SPARE,
          absl::StrCat(who, " to be ready on generation ", it.memory.id, ": no answer to a probe")};
    }
  }
  step::Probe next;
  std::set<const pb::NodeStatus*> asked;
  for (uint32_t index = 0; index < it.groups.size(); ++index) {
    for (const pb::NodeStatus* node : it.groups[index]) {
      if (IsReady(*node, record.staged(), index) && asked.insert(node).second)
        next.nodes.push_back(node->member());
    }
  }
  return next;
}

using Rule = std::optional<Step> (*)(const Candidate&);

constexpr std::array<Rule, 10> kCommitRule = {
    AwaitUpgrades, AwaitCoverage,     AwaitItemLog,     HoldIfUnfit,         TryRollback,
    AwaitCopies,   AwaitEveryRelease, TryOnLiveTraffic, AwaitUnlistedSpares, ConfirmByProbe};
// For a promotion or a retreat, whose model is answering already.
constexpr std::array<Rule, 5> kCopiesRule = {AwaitCoverage, HoldPromotion, AwaitCopies, AwaitUnlistedSpares,
                                             ConfirmByProbe};

std::optional<Step> Apply(std::span<const Rule> rules, const Candidate& it) {
  for (const Rule rule : rules) {
    if (std::optional<Step> step = rule(it)) return step;
  }
  return std::nullopt;
}

// Nothing once it is to be promoted.
std::optional<Step> SteerCanary(const pb::Record& record, const std::string& bake) {
  const uint64_t id = record.staged().id();
  const pb::Canary::Course course = record.canary().course();
  if (course == pb::Canary::RETREAT) return step::Retreat{};
  if (course == pb::Canary::PROMOTION) return std::nullopt;
  if (record.announced_canary() < id)
    return step::Wait{pb::WAIT_PERMITS, absl::StrCat("permits from before canary ", id, " to run out")};
  if (!IsOpenEverywhere(record))
    return step::Wait{pb::WAIT_PERMITS,
                      absl::StrCat("permits from before canary ", id, " opened to run out")};
  return step::Wait{pb::WAIT_CANARY, bake.empty() ? absl::StrCat("a verdict on canary ", id) : bake};
}

Step Commit(pb::Record record) {
  CommitStaged(record);
  return step::Rewrite{record, absl::StrCat("committed generation ", record.floor().id())};
}

Step AdvanceStaged(const Candidate& it) {
  if (StagedIsCanary(it.record)) return Apply(kCopiesRule, it).value_or(Commit(it.record));
  pb::Record record = it.record;
  if (it.memory.verdict == Verdict::kDead) {
    WithdrawStaged(record, pb::HistoryEntry::ABORTED);
    return step::Rewrite{record,
                         absl::StrCat("withdrew generation ", it.memory.id, ", which is marked dead")};
  }
  if (std::optional<Step> step = StagedIsRetreat(record) ? Apply(kCopiesRule, it) : Apply(kCommitRule, it))
    return *std::move(step);
  if (!it.memory.verdict) return step::Clear{};
  if (!record.has_staged_terms()) return Commit(record);
  MakeStagedTheCanary(record);
  *record.mutable_accepted() = it.record.accepted();  // for its promotion
  return step::Rewrite{record, absl::StrCat("generation ", it.memory.id, " is a canary")};
}

}  // namespace

void RolloutMemory::Observe(const pb::Record& record, const LiveNodes& nodes, Instant now) {
  leases.Observe(record, nodes, now);
  if (staged.id != record.staged().id() || staged.floor != record.floor().id())
    staged = {.id = record.staged().id(), .floor = record.floor().id()};
  if (staged.id == 0) return;
  staged.trial.Observe(record, nodes, now);
  const LiveNodes usable = Dependable(nodes, record);
  staged.loading.Observe(record, usable, nodes, now);
  if (auto& probe = staged.probe; probe && !std::exchange(probe->observed, true)) {
    staged.probed_in_vain += probe->ended - probe->began + kProbeRetry;
    if (!FirstUnconfirmed(probe->replies, record, KeepingSpares(usable, record))) staged.probed_in_vain = {};
  }
}

void RolloutMemory::Wrote(const pb::Record& before, const pb::Record& after) {
  if (epoch != before.epoch()) {
    marks.clear();
    staged.probe.reset();
    // Of the time in which another led, only what it says that it has waited counts.
    const pb::Waited& waited = recalled.waited;
    const bool same = waited.generation() == staged.id && waited.floor() == staged.floor;
    staged.probed_in_vain = {};
    staged.loading = LoadWatch(std::chrono::seconds(same ? waited.for_stragglers() : 0));
    staged.trial = TrialWatch(same ? waited : pb::Waited());
  }
  epoch = after.epoch();
  stamped = FenceOf(after);
  std::erase_if(marks, [&](const Mark& mark) { return IsAcknowledged(after, mark.fence); });
}

pb::Waited RolloutMemory::Waited() const {
  const auto rounded = [](Duration time) {
    return static_cast<uint32_t>(std::min<Duration>(time, kLongestNotedWait) / kWaitStep * kWaitStep.count());
  };
  pb::Waited waited;
  waited.set_for_stragglers(rounded(staged.loading.waited()));
  waited.set_for_traffic(rounded(staged.trial.age_since_outage()));
  waited.set_for_reports(rounded(staged.trial.waited()));
  if (waited.ByteSizeLong() == 0) return waited;
  waited.set_generation(staged.id);
  waited.set_floor(staged.floor);
  waited.set_attempt(staged.trial.attempt());
  return waited;
}

Step NextStep(const pb::Record& record, const LiveNodes& nodes, const pb::Traffic& peak,
              const RolloutMemory& memory, Instant now, bool in_doubt) {
  if (std::optional<Step> step = ClaimRecord(record, nodes, memory)) return *std::move(step);
  if (std::optional<Step> step = AdvanceFence(record, memory, now)) return *std::move(step);
  // Nodes hold two generations, and keep the floor's predecessor until the acknowledgement.
  if (record.acknowledged() < record.floor().id()) {
    return step::Wait{pb::WAIT_PERMITS,
                      absl::StrCat("permits from before generation ", record.floor().id(), " to run out")};
  }
  if (StagedIsCanary(record)) {
    if (std::optional<Step> step = SteerCanary(record, memory.staged.bake)) return *std::move(step);
  }
  if (record.has_staged()) {
    if (in_doubt) return step::Wait{pb::WAIT_SPARE, "the nodes to report to etcd again"};
    const LiveNodes usable = Dependable(nodes, record);
    return AdvanceStaged({record, usable, GroupsOf(usable, record.config(), record.staged()),
                          PeakToCarry(record, peak), memory.staged, now, memory.leases,
                          memory.recalled.attributes_in_use});
  }
  if (!IsAcknowledged(record, FenceOf(record))) {
    return step::Wait{pb::WAIT_PERMITS,
                      absl::StrCat("permits from before takedown list ", record.takedowns(), " to run out")};
  }
  return record.floor().id() == 0 ? step::Wait{pb::WAIT_PUBLISH, "the first `genpin publish`"} : step::Wait{};
}

}  // namespace genpin
