#include "rollout/record/status/status_view.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <ranges>
#include <set>
#include <span>

#include "absl/log/check.h"
#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/strip.h"
#include "absl/strings/substitute.h"
#include "absl/time/clock.h"
#include "google/protobuf/json/json.h"
#include "rollout/record/canary.h"
#include "rollout/record/fleet/assignment.h"
#include "rollout/record/fleet/rank.h"
#include "rollout/record/fleet/reach.h"
#include "rollout/record/fleet/readiness.h"
#include "rollout/record/fleet/traffic.h"
#include "rollout/record/fleet/upgrade.h"
#include "rollout/record/lineup.h"
#include "rollout/record/objections.h"
#include "rollout/record/record.h"
#include "rollout/record/status/fleet_view.h"

namespace genpin {
namespace {

void SetId(google::protobuf::Value& value, uint64_t id) {
  id == 0 ? value.set_null_value(google::protobuf::NULL_VALUE) : value.set_number_value(id);
}

// The shard that is being worked on speaks for the node, and none is ready until all are.
int Prominence(pb::GenerationStatus::State state) {
  return state == pb::GenerationStatus::READY ? -1 : static_cast<int>(state);
}

void AddGenerations(const pb::NodeStatus& node, pb::ClusterStatus::Node& view) {
  std::map<uint64_t, std::vector<const pb::GenerationStatus*>> generations;
  for (const pb::GenerationStatus& held : node.generations())
    generations[held.generation().id()].push_back(&held);
  for (const auto& [id, copies] : generations) {
    pb::ClusterStatus::Held& shown = *view.add_generations();
    shown.set_generation(id);
    const auto* first = std::ranges::max(copies, {}, [](auto* held) { return Prominence(held->state()); });
    shown.set_state(absl::AsciiStrToLower(pb::GenerationStatus::State_Name(first->state())));
    for (const pb::GenerationStatus* held : copies) {
      shown.set_bytes_done(shown.bytes_done() + held->bytes_done());
      shown.set_bytes_total(shown.bytes_total() + held->bytes_total());
      if (shown.problem().empty()) shown.set_problem(held->problem());
      if (held->has_shard() && held->state() == pb::GenerationStatus::READY)
        shown.add_ready_shards(held->shard());
    }
  }
}

void SetShards(const pb::Assignment& assignment, const pb::Record& record, pb::ClusterStatus::Node& view) {
  *view.mutable_shards() = LayoutOf(assignment, ShardCount(record)).shards();
  if (view.shards_size() == 1) view.set_shard(view.shards(0));
}

pb::ClusterStatus::Node ViewOf(const pb::NodeStatus& node, const pb::Record& record, const Plans& plans) {
  const pb::Member& member = node.member();
  pb::ClusterStatus::Node view;
  view.set_name(member.name());
  view.set_role(IsGateway(node) ? "gateway" : "replica");
  view.set_zone(member.zone());
  view.set_host(member.host());
  view.set_address(member.address());
  view.set_version(member.has_release() ? member.release().version() : "the first release");
  // Plans change together, and nodes follow one by one.
  const auto plan = plans.find(member.name());
  const bool planned = plan != plans.end() && plan->second.incarnation() == member.incarnation();
  SetShards(planned ? plan->second.assignment() : member.assignment(), record, view);
  view.set_live(true);
  view.set_draining(member.draining());
  view.set_drained(IsDrained(record, member));
  view.set_memory_bytes(node.memory_bytes());
  view.set_requests_per_second(node.requests_per_second());
  view.set_p99_ms(node.p99_ms());
  view.set_problem(node.problem());
  AddGenerations(node, view);
  return view;
}

pb::ClusterStatus::Node ViewOfLost(const std::string& name, const pb::NodePlan& plan,
                                   const pb::Record& record) {
  pb::ClusterStatus::Node view;
  view.set_name(name);
  view.set_role(plan.role() == pb::GATEWAY ? "gateway" : "replica");
  view.set_zone(plan.zone());
  SetShards(plan.assignment(), record, view);
  return view;
}

void AddNodes(const ClusterState& state, const pb::Record& record, pb::ClusterStatus& status) {
  constexpr size_t kMostUnreachedListed = 5;
  const Reach reach(state.nodes, record.config());
  Group unreached;
  for (const auto& [name, node] : state.nodes) {
    pb::ClusterStatus::Node& view = *status.add_nodes() = ViewOf(node, record, state.plans);
    if (BelongsTo(node, record.config()) &&
        !FenceOf(record).Covers({KeyOf(node.floor()), node.takedowns()})) {
      view.set_problem(absl::StrCat(
          "it has heard of generation ", node.floor().id(), " and takedown list ", node.takedowns(),
          ", and the record has not. Unless etcd was just restored, ", "correct its --store and restart it"));
    }
    if (!view.problem().empty()) continue;
    view.set_problem(reach.Problem(node));
    if (reach.AnyFails(node) && !reach.SharesAddress(node)) unreached.push_back(&node);
  }
  if (unreached.size() <= kMostUnreachedListed) unreached.clear();
  for (std::string& problem : reach.ProblemsByZone(unreached)) status.add_problems(std::move(problem));
  std::set<std::string_view> summed_up;
  for (const pb::NodeStatus* node : unreached) summed_up.insert(node->member().name());
  for (const auto& [name, plan] : state.plans) {
    if (!state.nodes.contains(name) && !plan.replaced()) *status.add_nodes() = ViewOfLost(name, plan, record);
  }
  std::sort(status.mutable_nodes()->pointer_begin(), status.mutable_nodes()->pointer_end(),
            [](const auto* a, const auto* b) { return a->name() < b->name(); });
  for (const pb::ClusterStatus::Node& node : status.nodes()) {
    if (!node.problem().empty() && !summed_up.contains(node.name()))
      status.add_problems(absl::StrCat(node.name(), ": ", node.problem()));
    for (const pb::ClusterStatus::Held& held : node.generations()) {
      if (held.problem().empty()) continue;
      status.add_problems(
          absl::StrCat(node.name(), ", generation ", held.generation(), ": ", held.problem()));
    }
  }
}

void AddControllers(const ClusterState& state, pb::ClusterStatus& status) {
  std::set<std::string> problems;  // several may have found the same
  for (const pb::ControllerReport& report : std::views::values(state.controllers)) {
    if (!report.unfit().empty()) problems.insert(absl::StrCat(report.name(), ": ", report.unfit()));
    problems.insert(report.problems().begin(), report.problems().end());
  }
  status.mutable_problems()->Add(problems.begin(), problems.end());
}

// By the plans, so that a machine's restart raises no warning.
void WarnOfZones(const Plans& plans, const pb::Record& record, pb::ClusterStatus& status) {
  std::set<std::string_view> zones;
  std::map<uint32_t, std::set<std::string_view>> zones_of;  // by shard
  for (const pb::NodePlan& plan : std::views::values(plans)) {
    if (plan.replaced()) continue;
    for (const uint32_t shard : LayoutOf(plan.assignment(), ShardCount(record)).shards()) {
      zones.insert(plan.zone());
      zones_of[shard].insert(plan.zone());
    }
  }
  const auto exposed =
      std::ranges::count_if(zones_of, [](const auto& one) { return one.second.size() == 1; });
  if (record.config().replicas() == 1 || zones.size() == 1 || exposed == 0) return;
  status.add_problems(
      absl::StrCat(exposed, " of ", ShardCount(record),
                   " shards have all their copies in one zone; add replicas in the smaller zones"));
}

void AddRefusals(const pb::NodeStatus& gateway, pb::ClusterStatus& status) {
  for (const pb::Refusals& more : gateway.refusals()) {
    status.set_refused_per_second(status.refused_per_second() + more.per_second());
    const auto known = std::ranges::find(*status.mutable_refusals(), more.code(), &pb::Refusals::code);
    if (known == status.mutable_refusals()->end()) {
      *status.add_refusals() = more;
    } else {
      known->set_per_second(known->per_second() + more.per_second());
    }
  }
}

void AddTraffic(const ClusterState& state, pb::ClusterStatus& status) {
  for (const auto& [name, node] : state.nodes) {
    if (!IsGateway(node)) continue;
    status.set_requests_per_second(status.requests_per_second() + node.requests_per_second());
    status.set_partial_per_second(status.partial_per_second() + node.partial_per_second());
    status.set_p99_ms(std::max(status.p99_ms(), node.p99_ms()));
    if (node.has_live_recall() && (!status.has_live_recall() || node.live_recall() < status.live_recall())) {
      status.set_live_recall(node.live_recall());
    }
    AddRefusals(node, status);
    if (node.answers_under_floor() > 0) {
      status.add_problems(absl::StrCat(name, ": ", node.answers_under_floor(),
                                       " audited answers were under the promised recall; see its log"));
    }
  }
  std::ranges::sort(*status.mutable_refusals(), std::greater(), &pb::Refusals::per_second);
  status.set_peak_requests_per_second(PeakOf(state.peaks, absl::Now()).requests_per_second());
  if (status.refused_per_second() > 0 && status.requests_per_second() == 0 && !state.others_answer) {
    status.add_problems(absl::StrCat("every request is refused: ", status.refusals(0).example()));
  }
}

// A node learns its size only when its turn comes, and until then counts as the mean of its like.
void AddBytes(std::span<const Group> alike, const pb::GenerationRef& generation,
              pb::ClusterStatus::Rollout& rollout) {
  double total = 0;
  double nodes = 0;
  double sized = 0;
  for (uint32_t shard = 0; shard < alike.size(); ++shard) {
    for (const pb::NodeStatus* node : alike[shard]) {
      ++nodes;
      const pb::GenerationStatus* held = FindCopy(*node, generation, shard);
      if (held == nullptr || held->bytes_total() == 0) continue;
      ++sized;
      total += held->bytes_total();
      rollout.set_bytes_done(rollout.bytes_done() + held->bytes_done());
    }
  }
  if (sized > 0) rollout.set_bytes_total(rollout.bytes_total() + std::round(total * nodes / sized));
}

pb::ClusterStatus::Rollout RolloutOf(const std::vector<Group>& groups, const pb::GenerationRef& generation) {
  pb::ClusterStatus::Rollout rollout;
  rollout.set_generation(generation.id());
  rollout.set_gateways_live(Gateways(groups).size());
  rollout.set_gateways_ready(CountReady(Gateways(groups), generation));
  rollout.set_shards(ShardGroups(groups).size());
  rollout.set_shards_ready(CountCovered(groups, generation));
  for (uint32_t shard = 0; shard < rollout.shards(); ++shard) {
    rollout.set_replicas_ready(rollout.replicas_ready() + CountReady(groups[shard], generation, shard));
    rollout.set_replicas_live(rollout.replicas_live() + groups[shard].size());
  }
  AddBytes(ShardGroups(groups), generation, rollout);
  AddBytes({&Gateways(groups), 1}, generation, rollout);
  return rollout;
}

std::pair<pb::WaitReason, std::string> WaitOf(const ClusterState& state) {
  if (!state.record.ok()) return {pb::WAIT_FAULT, std::string(state.record.status().message())};
  if (state.leader.empty()) return {pb::WAIT_CONTROLLER, "a controller: none is running"};
  if (const pb::Record& record = *state.record; state.wait_reason == pb::WAIT_NODES && record.has_staged()) {
    // The controller named the shards from older statuses than those that are shown beside them.
    const LiveNodes usable = Dependable(state.nodes, record);
    const std::vector<Group> groups = GroupsOf(usable, record.config(), record.staged());
    std::string lacking = Lacking(groups, record.staged(), OneOfEach(groups));
    if (!lacking.empty()) return {pb::WAIT_NODES, std::move(lacking)};
  }
  return {state.wait_reason == pb::WAIT_COPIES ? pb::WAIT_OPERATOR : state.wait_reason, state.waiting_for};
}

bool LacksMemoryFor(const pb::NodeStatus& node, uint64_t id) {
  return std::ranges::any_of(node.generations(), [&](const pb::GenerationStatus& one) {
    return one.generation().id() == id && one.short_of_memory();
  });
}

void AddWait(const ClusterState& state, const pb::Record& record, pb::ClusterStatus& status) {
  const auto [reason, text] = WaitOf(state);
  status.set_waiting_for(text);
  status.set_wait_reason(absl::AsciiStrToLower(absl::StripPrefix(pb::WaitReason_Name(reason), "WAIT_")));
  // The reason may still be that of a generation which this one has superseded.
  if (record.has_staged() && reason == pb::WAIT_OPERATOR) *status.mutable_held_for() = record.objections();
  if (reason == pb::WAIT_NODES && IsHeldWithoutMemory(record, state.nodes)) {
    *status.mutable_held_for() = record.objections();
    status.mutable_waiting_for()->append(
        NamingModel(absl::StrCat(", and for ", AcceptCommand(record), " or `genpin abort`"), state.model));
  }
  status.set_held(!status.held_for().empty());
}

std::string StateOf(const pb::HistoryEntry& entry, const pb::Record& record) {
  const uint64_t id = entry.claim().generation().id();
  const bool served =
      entry.outcome() == pb::HistoryEntry::COMMITTED || entry.outcome() == pb::HistoryEntry::ACKNOWLEDGED;
  if (!served) return absl::AsciiStrToLower(pb::HistoryEntry::Outcome_Name(entry.outcome()));
  if (id < record.floor().id()) return "retired";
  return record.acknowledged() >= id ? "serving" : "committed";
}

void AddHistory(const pb::Record& record, pb::ClusterStatus& status) {
  for (const pb::HistoryEntry& entry : record.history() | std::views::reverse) {
    pb::ClusterStatus::Generation& shown = *status.add_history();
    shown.set_id(entry.claim().generation().id());
    shown.set_state(StateOf(entry, record));
    shown.set_training_run(entry.claim().training_run());
    shown.set_manifest(entry.claim().generation().manifest());
    shown.set_retreat_reason(entry.retreat_reason());
    shown.set_rollback_of(entry.claim().rollback_of());
    *shown.mutable_published() = entry.claim().time();
  }
}

void AddCanary(const LiveNodes& nodes, const pb::Record& record, pb::ClusterStatus::Canary& shown) {
  const pb::Canary& canary = record.canary();
  pb::CanaryReport sum;
  for (const pb::NodeStatus& node : std::views::values(nodes)) {
    if (!IsGateway(node) || !BelongsTo(node, record.config())) continue;
    if (node.canary_report().generation() == canary.generation().id()) AddCounts(node.canary_report(), sum);
  }
  shown.set_generation(canary.generation().id());
  shown.set_state(IsOpenEverywhere(record) ? "open" : "opening");
  if (canary.course() != pb::Canary::UNDECIDED)
    shown.set_state(canary.course() == pb::Canary::RETREAT ? "retreating" : "promoting");
  shown.set_percent(canary.terms().percent());
  shown.set_open_percent(OpenPercent(record));
  shown.set_bake_seconds(canary.terms().bake_seconds());
  shown.set_judged(!canary.terms().judge().empty());
  shown.set_retreat_reason(canary.retreat_reason());
  *shown.mutable_canary() = sum.canary();
  *shown.mutable_stable() = sum.stable();
}

void AddModels(const ClusterState& state, pb::ClusterStatus& status) {
  for (const ModelName& model : state.Models()) {
    const pb::Record& record = *state.Of(model).record;
    const std::vector<Group> groups = GroupsOf(state.nodes, record.config(), record.floor());
    pb::ClusterStatus::Model& shown = *status.add_models();
    shown.set_name(model.text());
    shown.set_serving(record.floor().id());
    shown.set_staged(record.staged().id());
    shown.set_canary(record.canary().generation().id());
    shown.set_training_run(ClaimInHistory(record, record.floor()).training_run());
    shown.set_waiting_for(state.Of(model).waiting_for);
    shown.set_shards(ShardGroups(groups).size());
    shown.set_shards_ready(CountCovered(groups, record.floor()));
    shown.set_gateways_ready(CountReady(Gateways(groups), record.floor()));
    for (const pb::NodeStatus* gateway : Gateways(groups))
      shown.set_requests_per_second(shown.requests_per_second() + RateOf(model, *gateway));
  }
  for (const pb::Route& route : state.record->lineup().routes()) {
    pb::ClusterStatus::Route& shown = *status.add_routes();
    shown.set_name(route.name());
    for (const auto& [model, places] : PlacesOf(route)) {
      (*shown.mutable_percent())[model] = 100.0 * places / kRoutePlaces;
      const auto arm = std::ranges::find(status.models(), model, &pb::ClusterStatus::Model::name);
      if (arm != status.models().end() && arm->serving() != 0) continue;
      status.add_problems(absl::StrCat("the route ", route.name(), " gives keys to the model ", model,
                                       ", which serves nothing; publish to it, or run `genpin route set`"));
    }
  }
  // A record that has just been rebuilt has none yet.
  const uint64_t recorded = state.record->lineup().version();
  if (recorded > 0 && HighestLineupHeard(state, state.record->config()) > recorded) {
    status.add_problems(
        "some nodes go by a change of the models or routes that etcd lacks. If this lasts, the store has "
        "lost it too: see `genpin model list`, and make it again");
  }
}

pb::ClusterStatus StatusOfOneModel(const ClusterState& state) {
  const pb::Record& record = state.record.ok() ? *state.record : pb::Record::default_instance();
  pb::ClusterStatus status;
  SetId(*status.mutable_serving(), record.floor().id());
  SetId(*status.mutable_staged(), record.staged().id());
  SetId(*status.mutable_acknowledged(), record.acknowledged());
  const pb::GenerationRef& newest = record.has_staged() ? record.staged() : record.floor();
  const std::vector<Group> groups = GroupsOf(state.nodes, record.config(), newest);
  AddWait(state, record, status);
  status.set_cluster_id(PublicId(record));
  status.set_shards(ShardCount(record));
  status.set_replicas(record.config().replicas());
  *status.mutable_drained() = record.drained();
  status.set_controller(state.leader);
  status.set_takedowns_version(record.takedowns());
  // A version that is on offer may be of changes that etcd has forgotten.
  status.set_takedowns_pending(
      std::max<size_t>(state.queued_takedowns.size(), record.has_takedowns_offered() ? 1 : 0));
  if (status.takedowns_pending() > 0) status.set_takedowns_wait_for(TakedownsWaitFor(state));
  *status.mutable_rollout() = RolloutOf(groups, newest);
  for (const auto& [purpose, failure] : state.failed_takedowns) {
    status.add_problems(absl::StrCat("a pending takedown has failed: ", failure,
                                     "; repeat it, or give the whole list to `genpin takedown replace`"));
  }
  for (const auto& [name, notice] : state.notices) status.add_problems(notice);
  status.mutable_problems()->Add(state.alarms.begin(), state.alarms.end());
  AddControllers(state, status);
  AddNodes(state, record, status);
  AddFleet(state, record, status);
  WarnOfZones(state.plans, record, status);
  AddTraffic(state, status);
  const pb::GenerationStatus& serving = Described(state.nodes, record.floor());
  status.set_items(static_cast<double>(serving.items()));
  if (serving.mean_recall() > 0) status.set_mean_recall(serving.mean_recall());
  status.set_staged_items(static_cast<double>(Described(state.nodes, record.staged()).items()));
  const UpgradeStep upgrade = NextUpgradeStep(state.nodes, state.plans, record);
  status.mutable_upgrade_next()->Add(upgrade.next.begin(), upgrade.next.end());
  status.set_upgrade_waits_for(upgrade.waits_for);
  AddHistory(record, status);
  if (record.has_canary()) AddCanary(state.nodes, record, *status.mutable_canary());
  for (const uint64_t id : state.rollback_targets.ids()) {
    if (id < record.floor().id()) status.add_rollback_targets(id);
  }
  for (const auto& [id, run] : state.rollback_targets.runs()) {
    if (id < record.floor().id()) (*status.mutable_rollback_runs())[id] = run;
  }
  for (const uint64_t id : state.rollback_targets.kept()) status.add_kept(id);
  return status;
}

// Follows "waiting for ...", if a node lacks memory for the model's staged generation and holds another
// model's that goes first. Otherwise it is empty.
std::string WhoHasTheMemory(const ClusterState& state, const ModelName& model) {
  const absl::StatusOr<pb::Record>& own = state.Of(model).record;
  if (!own.ok() || !own->has_staged()) return "";
  for (const ModelName& name : state.Models()) {
    const pb::Record& other = *state.Of(name).record;
    const uint64_t id = other.staged().id();
    if (id == 0 || Rank::Of(id, other) >= Rank::Of(own->staged().id(), *own)) continue;
    const auto holds = [&](const pb::GenerationStatus& one) {
      return one.generation().id() == id && one.state() == pb::GenerationStatus::READY;
    };
    for (const pb::NodeStatus& node : std::views::values(state.nodes)) {
      if (std::ranges::none_of(node.generations(), holds) || !LacksMemoryFor(node, own->staged().id()))
        continue;
      return StagedIsCanary(other)
                 ? absl::Substitute(
                       ". Canary $0 of the model $1 has the memory until it ends, as by `genpin promote "
                       "$0 --model $1` or `genpin rollback --model $1 --to $2`",
                       id, name.text(), other.floor().id())
                 : absl::Substitute(
                       ". Generation $0 of the model $1 has the memory until it serves, or until "
                       "`genpin abort --model $1`",
                       id, name.text());
    }
  }
  return "";
}

}  // namespace

bool IsHeldWithoutMemory(const pb::Record& record, const LiveNodes& nodes) {
  const auto lacks = [&](const pb::NodeStatus& node) { return LacksMemoryFor(node, record.staged().id()); };
  return record.has_held_at() && !record.objections().empty() &&
         std::ranges::any_of(std::views::values(nodes), lacks);
}

const pb::GenerationStatus& Described(const LiveNodes& nodes, const pb::GenerationRef& generation) {
  for (const auto& [name, node] : nodes) {
    for (const pb::GenerationStatus& held : node.generations()) {
      if (held.generation().id() == generation.id() && held.items() > 0) return held;
    }
  }
  return pb::GenerationStatus::default_instance();
}

pb::ClusterStatus BuildStatus(const ClusterState& state, const ModelName& model) {
  const bool alone = model.is_default() && state.others.empty();
  pb::ClusterStatus status = alone ? StatusOfOneModel(state) : StatusOfOneModel(state.For(model));
  status.set_model(model.text());
  if (!state.record.ok()) return status;
  AddModels(state, status);
  if (!status.waiting_for().empty()) status.mutable_waiting_for()->append(WhoHasTheMemory(state, model));
  return status;
}

std::string StatusJson(const pb::ClusterStatus& status) {
  google::protobuf::json::PrintOptions options;
  options.preserve_proto_field_names = true;
  options.always_print_fields_with_no_presence = true;
  std::string json;
  CHECK_OK(google::protobuf::json::MessageToJsonString(status, &json, options));
  return json;
}

}  // namespace genpin
