#include <algorithm>
#include <map>
#include <ranges>
#include <vector>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "absl/strings/str_join.h"
#include "absl/time/time.h"
#include "rollout/record/canary.h"
#include "rollout/record/status/fleet_text.h"
#include "rollout/record/status/fleet_view.h"
#include "rollout/record/status/status_view.h"

namespace genpin {
namespace {

constexpr int kMostProblemsShown = 10;

std::string IdText(const google::protobuf::Value& id) {
  return id.has_number_value() ? absl::StrCat(static_cast<uint64_t>(id.number_value())) : "none";
}

std::string RolloutText(const pb::ClusterStatus& status) {
  const pb::ClusterStatus::Rollout& rollout = status.rollout();
  if (rollout.generation() == 0) {
    const auto replicas = std::ranges::count_if(
        status.nodes(), [](const auto& node) { return node.live() && node.role() == "replica"; });
    return absl::StrFormat("%d replicas and %d gateways live", replicas, rollout.gateways_live());
  }
  const uint32_t wanted = std::max(rollout.replicas_live(), rollout.shards() * status.replicas());
  return absl::StrFormat("%d/%d shards, %d/%d copies and %d/%d gateways ready", rollout.shards_ready(),
                         rollout.shards(), rollout.replicas_ready(), wanted, rollout.gateways_ready(),
                         rollout.gateways_live());
}

std::string LostText(const pb::ClusterStatus& status) {
  std::vector<std::string_view> names;
  for (const pb::ClusterStatus::Node& node : status.nodes()) {
    if (!node.live()) names.emplace_back(node.name());
  }
  return SomeNames(names);
}

std::string HistoryText(const pb::ClusterStatus& status) {
  std::string text = status.history().empty() ? "" : "\ngenerations\n";
  for (const pb::ClusterStatus::Generation& shown : status.history()) {
    const std::string time = absl::FormatTime(
        "%Y-%m-%d %H:%M:%SZ", absl::FromUnixSeconds(shown.published().seconds()), absl::UTCTimeZone());
    absl::StrAppendFormat(
        &text, "%5d %-10s %s  %s%s%s\n", shown.id(), shown.state(), time, shown.training_run(),
        shown.rollback_of() == 0 ? "" : absl::StrCat(" (rollback to ", shown.rollback_of(), ")"),
        shown.retreat_reason().empty() ? "" : absl::StrCat(", since ", shown.retreat_reason()));
  }
  for (const uint32_t id : status.rollback_targets()) {
    const auto run = status.rollback_runs().find(id);
    if (run != status.rollback_runs().end() &&
        std::ranges::count(status.history(), id, &pb::ClusterStatus::Generation::id) == 0) {
      absl::StrAppendFormat(&text, "%5d %-31s  %s\n", id, "retired", run->second);
    }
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

std::string TrafficText(const pb::ClusterStatus& status) {
  return absl::StrFormat(
      "%.0f requests/s answered (%.0f partial), %.0f refused, p99 %.1f ms%s; the day's peak is %.0f",
      status.requests_per_second(), status.partial_per_second(), status.refused_per_second(), status.p99_ms(),
      status.has_live_recall() ? absl::StrFormat(", live recall %.3f", status.live_recall()) : "",
      status.peak_requests_per_second());
}

std::string VersionsText(const pb::ClusterStatus& status) {
  std::map<std::string_view, int> counts;
  for (const pb::ClusterStatus::Node& node : status.nodes()) {
    if (node.live()) ++counts[node.version()];
  }
  return absl::StrJoin(counts, ", ", [](std::string* out, const auto& count) {
    absl::StrAppendFormat(out, "%s on %d node%s", count.first, count.second, count.second == 1 ? "" : "s");
  });
}

std::string CatalogText(const pb::ClusterStatus& status) {
  return absl::StrFormat(
      "%.0f items%s", status.items(),
      status.staged_items() > 0 ? absl::StrFormat(" (%.0f staged)", status.staged_items()) : "");
}

std::string CanaryText(const pb::ClusterStatus::Canary& canary) {
  if (!canary.retreat_reason().empty())
    return absl::StrCat(canary.generation(), ", retreating, since ", canary.retreat_reason());
  return absl::StrFormat("%d, %s, with %g%% of routing keys", canary.generation(), canary.state(),
                         canary.percent());
}

std::string ArmText(const pb::ArmCounts& arm) {
  const double answered = std::max(1.0, arm.answered());
  return absl::StrFormat("%.0f answered (%.0f partial), %.0f failed, mean %.1f ms, %.1f%% over %d ms",
                         arm.answered(), arm.partial(), arm.refused(), 1e3 * arm.seconds() / answered,
                         arm.late().empty() ? 0 : 100 * arm.late(0) / answered, kLateMs);
}

}  // namespace

std::string ModelsText(const pb::ClusterStatus& status) {
  std::string text;
  for (const pb::ClusterStatus::Model& model : status.models()) {
    std::vector<std::string> facts = {"nothing is published"};
    if (model.serving() != 0) {
      facts = {absl::StrFormat("serves %d (%s)", model.serving(), model.training_run()),
               absl::StrFormat("%d/%d shards", model.shards_ready(), model.shards()),
               absl::StrFormat("%.0f requests/s", model.requests_per_second())};
    }
    if (model.staged() != 0)
      facts.push_back(absl::StrCat(model.staged() == model.canary() ? "canary " : "staged ", model.staged()));
    absl::StrAppendFormat(&text, "%-13s %s\n", model.name(), absl::StrJoin(facts, ", "));
  }
  for (const pb::ClusterStatus::Route& route : status.routes()) {
    const std::map<std::string, double> arms(route.percent().begin(), route.percent().end());
    absl::StrAppendFormat(&text, "%-13s routes to %s\n", route.name(),
                          absl::StrJoin(arms, " ", absl::PairFormatter("=")));
  }
  return text;
}

std::string StatusText(const pb::ClusterStatus& status) {
  std::string text;
  const auto line = [&](std::string_view label, std::string_view value) {
    absl::StrAppendFormat(&text, "%-14s%s\n", label, value);
  };
  const bool several = status.models_size() + status.routes_size() > 1;
  if (several) line("model", status.model());
  line("serving", IdText(status.serving()));
  line("acknowledged", IdText(status.acknowledged()));
  line("staged", IdText(status.staged()));
  if (status.has_canary()) {
    line("canary", CanaryText(status.canary()));
    line("  its keys", ArmText(status.canary().canary()));
    line("  other keys", ArmText(status.canary().stable()));
  }
  line("waiting for", status.waiting_for().empty() ? "nothing" : status.waiting_for());
  line("nodes", RolloutText(status));
  if (const std::string lost = LostText(status); !lost.empty()) line("lost", lost);
  line("replicas", ReplicasText(status));
  if (!status.placement_waits_for().empty()) line("placement", "waits for " + status.placement_waits_for());
  if (const std::string versions = VersionsText(status); !versions.empty()) line("versions", versions);
  if (!status.upgrade_next().empty()) line("upgrade next", absl::StrJoin(status.upgrade_next(), " "));
  if (!status.upgrade_waits_for().empty()) line("upgrade", "waits for " + status.upgrade_waits_for());
  if (!status.drained().empty()) {
    const bool busy = std::ranges::any_of(
        status.nodes(), [](const auto& node) { return node.drained() && !node.generations().empty(); });
    line(busy ? "draining" : "drained", SomeNames({status.drained().rbegin(), status.drained().rend()}));
  }
  if (status.items() + status.staged_items() > 0) line("catalog", CatalogText(status));
  if (status.has_mean_recall())
    line("recall", absl::StrFormat("a mean of %g, and no floor for each answer", status.mean_recall()));
  if (status.takedowns_pending() > 0)
    line("takedowns", absl::StrCat(status.takedowns_pending(), " pending; the first waits for ",
                                   status.takedowns_wait_for()));
  line("traffic", TrafficText(status));
  for (const pb::Refusals& refusals : status.refusals())
    line("refused",
         absl::StrFormat("%.1f/s %s: %s", refusals.per_second(), refusals.code(), refusals.example()));
  if (!status.rollback_targets().empty())
    line("roll back to", absl::StrJoin(status.rollback_targets(), ", "));
  if (!status.kept().empty()) line("kept", absl::StrJoin(status.kept(), ", "));
  line("controller", status.controller().empty() ? "none" : status.controller());
  return absl::StrCat(text, several ? "\nmodels and routes\n" + ModelsText(status) : "", FleetText(status),
                      ProblemsText(status), HistoryText(status));
}

}  // namespace genpin
