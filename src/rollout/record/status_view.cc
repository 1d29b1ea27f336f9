#include "rollout/record/status_view.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <span>

#include "absl/log/check.h"
#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "absl/time/time.h"
#include "google/protobuf/json/json.h"
#include "rollout/record/readiness.h"

namespace genpin {
namespace {

constexpr int kShardsInARow = 8;
constexpr int kMostProblemsShown = 10;

void SetId(google::protobuf::Value& value, uint64_t id) {
  id == 0 ? value.set_null_value(google::protobuf::NULL_VALUE) : value.set_number_value(id);
}

std::string IdText(const google::protobuf::Value& id) {
  return id.has_number_value() ? absl::StrCat(static_cast<uint64_t>(id.number_value())) : "none";
}

pb::ClusterStatus::Node ViewOf(const pb::NodeStatus& node) {
  const pb::Member& member = node.member();
  pb::ClusterStatus::Node view;
  view.set_name(member.name());
  view.set_role(IsGateway(node) ? "gateway" : "replica");
  view.set_zone(member.zone());
  view.set_address(member.address());
  if (member.has_shard()) view.set_shard(member.shard());
  view.set_live(true);
  view.set_draining(member.draining());
  view.set_memory_bytes(node.memory_bytes());
  view.set_requests_per_second(node.requests_per_second());
  view.set_p99_ms(node.p99_ms());
  view.set_problem(node.problem());
  for (const pb::GenerationStatus& held : node.generations()) {
    pb::ClusterStatus::Held& shown = *view.add_generations();
    shown.set_generation(held.generation().id());
    shown.set_state(absl::AsciiStrToLower(pb::GenerationStatus::State_Name(held.state())));
    shown.set_bytes_done(held.bytes_done());
    shown.set_bytes_total(held.bytes_total());
    shown.set_problem(held.problem());
  }
  return view;
}

pb::ClusterStatus::Node ViewOfLost(const std::string& name, const pb::NodePlan& plan) {
  pb::ClusterStatus::Node view;
  view.set_name(name);
  view.set_role(plan.has_shard() ? "replica" : "gateway");
  view.set_zone(plan.zone());
  if (plan.has_shard()) view.set_shard(plan.shard());
  return view;
}

void AddNodes(const ClusterState& state, pb::ClusterStatus& status) {
  for (const auto& [name, node] : state.nodes) *status.add_nodes() = ViewOf(node);
  for (const auto& [name, plan] : state.plans) {
    if (!state.nodes.contains(name)) *status.add_nodes() = ViewOfLost(name, plan);
  }
  std::sort(status.mutable_nodes()->pointer_begin(), status.mutable_nodes()->pointer_end(),
            [](const auto* a, const auto* b) { return a->name() < b->name(); });
  for (const pb::ClusterStatus::Node& node : status.nodes()) {
    if (!node.problem().empty()) status.add_problems(absl::StrCat(node.name(), ": ", node.problem()));
    for (const pb::ClusterStatus::Held& held : node.generations()) {
      if (held.problem().empty()) continue;
      status.add_problems(
          absl::StrCat(node.name(), ", generation ", held.generation(), ": ", held.problem()));
    }
  }
}

void AddTraffic(const LiveNodes& nodes, pb::ClusterStatus& status) {
  for (const auto& [name, node] : nodes) {
    if (!IsGateway(node)) continue;
    status.set_requests_per_second(status.requests_per_second() + node.requests_per_second());
    status.set_p99_ms(std::max(status.p99_ms(), node.p99_ms()));
    if (node.has_live_recall() && (!status.has_live_recall() || node.live_recall() < status.live_recall())) {
      status.set_live_recall(node.live_recall());
    }
  }
}

// A node learns its size only when its turn comes, and until then counts as the mean of its like.
void AddBytes(std::span<const Group> alike, const pb::GenerationRef& generation,
              pb::ClusterStatus::Rollout& rollout) {
  double total = 0;
  double nodes = 0;
  double sized = 0;
  for (const pb::NodeStatus* node : alike | std::views::join) {
    ++nodes;
    const pb::GenerationStatus* held = FindGeneration(*node, generation);
    if (held == nullptr || held->bytes_total() == 0) continue;
    ++sized;
    total += held->bytes_total();
    rollout.set_bytes_done(rollout.bytes_done() + held->bytes_done());
  }
  if (sized > 0) rollout.set_bytes_total(rollout.bytes_total() + std::round(total * nodes / sized));
}

pb::ClusterStatus::Rollout RolloutOf(const std::vector<Group>& groups, const pb::GenerationRef& generation) {
  pb::ClusterStatus::Rollout rollout;
  rollout.set_generation(generation.id());
  rollout.set_gateways_live(groups.back().size());
  rollout.set_gateways_ready(CountReady(groups.back(), generation));
  for (const Group& shard : groups | std::views::take(groups.size() - 1)) {
    const size_t ready = CountReady(shard, generation);
    rollout.set_shards_ready(rollout.shards_ready() + (ready > 0 ? 1 : 0));
    rollout.set_replicas_ready(rollout.replicas_ready() + ready);
    rollout.set_replicas_live(rollout.replicas_live() + shard.size());
  }
  AddBytes(std::span(groups).first(groups.size() - 1), generation, rollout);
  AddBytes(std::span(groups).last(1), generation, rollout);
  return rollout;
}

std::string WaitingFor(const ClusterState& state, const std::vector<Group>& groups) {
  if (!state.record.ok()) return std::string(state.record.status().message());
  if (state.leader.empty()) return "a controller: none is running";
  if (!IsLacking(state.waiting_for)) return state.waiting_for;
  // The controller wrote that from older statuses than those that are shown beside it.
  const std::string lacking =
      state.record->has_staged() ? Lacking(groups, state.record->staged(), Quorum::kAll) : "";
  return lacking.empty() ? "the controller's next step" : lacking;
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
    shown.set_rollback_of(entry.claim().rollback_of());
    *shown.mutable_published() = entry.claim().time();
  }
}

char Symbol(const pb::ClusterStatus::Node& node, uint32_t generation) {
  if (!node.live()) return 'x';
  const auto held = std::ranges::find(node.generations(), generation, &pb::ClusterStatus::Held::generation);
  if (held == node.generations().end()) return '.';
  if (!held->problem().empty()) return '!';
  return held->state() == "ready" ? '#' : '.';
}

std::string RolloutText(const pb::ClusterStatus& status) {
  const pb::ClusterStatus::Rollout& rollout = status.rollout();
  if (rollout.generation() == 0) {
    return absl::StrFormat("%d replicas and %d gateways live", rollout.replicas_live(),
                           rollout.gateways_live());
  }
  return absl::StrFormat("%d/%d shards, %d/%d replicas and %d/%d gateways ready", rollout.shards_ready(),
                         status.shards(), rollout.replicas_ready(), rollout.replicas_live(),
                         rollout.gateways_ready(), rollout.gateways_live());
}

std::string GridText(const pb::ClusterStatus& status) {
  std::vector<std::string> cells(status.shards());
  size_t width = status.replicas();
  for (const pb::ClusterStatus::Node& node : status.nodes()) {
    if (!node.has_shard() || node.shard() >= cells.size()) continue;
    cells[node.shard()] += Symbol(node, status.rollout().generation());
    width = std::max(width, cells[node.shard()].size());
  }
  std::string text = "\nreplicas by shard (# ready, . not yet, ! problem, x lost)";
  for (size_t shard = 0; shard < cells.size(); ++shard) {
    absl::StrAppendFormat(&text, "%s%5d %-*s", shard % kShardsInARow == 0 ? "\n" : "", shard, width,
                          cells[shard]);
  }
  return text + "\n";
}

std::string HistoryText(const pb::ClusterStatus& status) {
  std::string text = status.history().empty() ? "" : "\ngenerations\n";
  for (const pb::ClusterStatus::Generation& shown : status.history()) {
    const std::string time = absl::FormatTime(
        "%Y-%m-%d %H:%M:%SZ", absl::FromUnixSeconds(shown.published().seconds()), absl::UTCTimeZone());
    absl::StrAppendFormat(
        &text, "%5d %-10s %s  %s%s\n", shown.id(), shown.state(), time, shown.training_run(),
        shown.rollback_of() == 0 ? "" : absl::StrCat(" (rollback to ", shown.rollback_of(), ")"));
  }
  return text;
}

std::string ProblemsText(const pb::ClusterStatus& status) {
  std::string text = status.problems().empty() ? "" : "\nproblems\n";
  for (const std::string& problem : status.problems() | std::views::take(kMostProblemsShown)) {
    absl::StrAppend(&text, "  ", problem, "\n");
  }
  if (status.problems_size() > kMostProblemsShown) {
    absl::StrAppend(&text, "  and ", status.problems_size() - kMostProblemsShown, " more; see --json\n");
  }
  return text;
}

}  // namespace

pb::ClusterStatus BuildStatus(const ClusterState& state) {
  const pb::Record& record = state.record.ok() ? *state.record : pb::Record::default_instance();
  pb::ClusterStatus status;
  SetId(*status.mutable_serving(), record.floor().id());
  SetId(*status.mutable_staged(), record.staged().id());
  SetId(*status.mutable_acknowledged(), record.acknowledged());
  const std::vector<Group> groups = GroupsOf(state.nodes, record.config());
  status.set_waiting_for(WaitingFor(state, groups));
  status.set_cluster_id(record.config().cluster_id());
  status.set_shards(record.config().shards());
  status.set_replicas(record.config().replicas());
  status.set_controller(state.leader);
  status.set_takedowns_version(record.takedowns());
  *status.mutable_rollout() = RolloutOf(groups, record.has_staged() ? record.staged() : record.floor());
  AddNodes(state, status);
  AddTraffic(state.nodes, status);
  AddHistory(record, status);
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

std::string StatusText(const pb::ClusterStatus& status) {
  std::string text;
  const auto line = [&](std::string_view label, std::string_view value) {
    absl::StrAppendFormat(&text, "%-14s%s\n", label, value);
  };
  line("serving", IdText(status.serving()));
  line("acknowledged", IdText(status.acknowledged()));
  line("staged", IdText(status.staged()));
  line("waiting for", status.waiting_for().empty() ? "nothing" : status.waiting_for());
  line("nodes", RolloutText(status));
  line("traffic",
       absl::StrFormat(
           "%.0f requests/s, p99 %.1f ms%s", status.requests_per_second(), status.p99_ms(),
           status.has_live_recall() ? absl::StrFormat(", live recall %.3f", status.live_recall()) : ""));
  line("controller", status.controller().empty() ? "none" : status.controller());
  return absl::StrCat(text, GridText(status), ProblemsText(status), HistoryText(status));
}

}  // namespace genpin
