#include "roles/controller/metrics.h"

#include <algorithm>

#include "absl/time/clock.h"
#include "base/metrics.h"
#include "prometheus/gauge.h"
#include "prometheus/registry.h"
#include "rollout/record/canary.h"
#include "rollout/record/record.h"
#include "rollout/record/status/status_view.h"

namespace genpin {
namespace {

double AgeOf(const pb::Record& record, uint64_t id) {
  const pb::HistoryEntry* entry = FindInHistory(record, id);
  return entry == nullptr ? 0 : absl::ToUnixSeconds(absl::Now()) - entry->claim().time().seconds();
}

double RolloutAge(const pb::Record& record) {
  const uint64_t unacknowledged = record.acknowledged() < record.floor().id() ? record.floor().id() : 0;
  // A canary may be meant to stay open for days.
  const bool settled = record.has_canary() && record.canary().course() == pb::Canary::UNDECIDED;
  return std::max(AgeOf(record, unacknowledged), settled ? 0 : AgeOf(record, record.staged().id()));
}

bool ServesARetreat(const pb::Record& record) {
  return std::ranges::any_of(record.history(), [&](const pb::HistoryEntry& entry) {
    return entry.outcome() == pb::HistoryEntry::RETREATED &&
           entry.claim().generation().id() > record.predecessor().id();
  });
}

}  // namespace

std::vector<prometheus::MetricFamily> ControllerMetrics::Collect() const {
  const std::shared_ptr<const ClusterState> state = state_();
  const pb::Record record = state->record.value_or(pb::Record());
  const pb::ClusterStatus status = BuildStatus(*state, ModelName::Default());
  const std::vector<Group> groups = GroupsOf(state->nodes, record.config(), record.floor());
  prometheus::Registry registry;

  Gauge(registry, "genpin_controller_leader", "1 if this controller leads.").Set(leading_() ? 1 : 0);
  // Figures that we cannot know would hide those of the other controllers, and silence the alerts.
  if (!state->record.ok()) return registry.Collect();
  auto& generation = GaugeFamily(registry, "genpin_generation", "Generation ids; 0 means none.");
  generation.Add({{"state", "serving"}}).Set(record.floor().id());
  generation.Add({{"state", "staged"}}).Set(record.staged().id());
  generation.Add({{"state", "acknowledged"}}).Set(record.acknowledged());
  generation.Add({{"state", "canary"}}).Set(record.canary().generation().id());
  Gauge(registry, "genpin_canary_percent", "The canary's share of routing keys; 0 unless one is open.")
      .Set(OpenPercent(record));
  Gauge(registry, "genpin_generation_age_seconds", "Time since the serving generation was published.")
      .Set(AgeOf(record, record.floor().id()));
  double rollout_age = 0;
  bool held = false;
  bool retreated = false;
  for (const ModelName& model : state->Models()) {
    const ModelState& one = state->Of(model);
    rollout_age = std::max(rollout_age, RolloutAge(*one.record));
    const bool is_held = one.wait_reason == pb::WAIT_NODES
                             ? IsHeldWithoutMemory(*one.record, state->nodes)
                             : one.wait_reason == pb::WAIT_OPERATOR && !one.record->objections().empty();
    held = held || (!state->leader.empty() && is_held);
    retreated = retreated || ServesARetreat(*one.record);
  }
  Gauge(registry, "genpin_rollout_age_seconds",
        "Time since the oldest rollout under way began; 0 if there is none.")
      .Set(rollout_age);
  Gauge(registry, "genpin_rollout_held", "1 while a staged generation waits for an operator.")
      .Set(held || status.held() ? 1 : 0);
  Gauge(registry, "genpin_canary_retreated", "1 while a serving generation is the retreat from a canary.")
      .Set(retreated ? 1 : 0);
  Gauge(registry, "genpin_rollback_generations", "Earlier generations that can be rolled back to.")
      .Set(status.rollback_targets_size());
  Gauge(registry, "genpin_catalog_items", "Items in the serving generation.").Set(status.items());
  Gauge(registry, "genpin_peak_requests_per_second", "The highest sustained rate of answers in the last day.")
      .Set(status.peak_requests_per_second());

  Gauge(registry, "genpin_gateways_ready", "Live gateways that are ready on the serving generation.")
      .Set(CountReady(Gateways(groups), record.floor()));
  Gauge(registry, "genpin_shards", "Shards of the serving generation.").Set(status.shards());
  auto& ready = GaugeFamily(registry, "genpin_shards_ready",
                            "Shards with a live replica that is ready on a generation.");
  ready.Add({{"generation", "serving"}}).Set(CountCovered(groups, record.floor()));
  ready.Add({{"generation", "staged"}})
      .Set(CountCovered(GroupsOf(state->nodes, record.config(), record.staged()), record.staged()));
  auto& serving =
      GaugeFamily(registry, "genpin_model_generation", "Each model's serving generation; 0 means none.");
  auto& missing =
      GaugeFamily(registry, "genpin_model_missing_shards", "Shards of that without a ready replica.");
  for (const pb::ClusterStatus::Model& model : status.models()) {
    serving.Add({{"model", model.name()}}).Set(model.serving());
    missing.Add({{"model", model.name()}})
        .Set(model.serving() == 0 ? 0 : model.shards() - model.shards_ready());
  }
  auto& ages = GaugeFamily(registry, "genpin_model_generation_age_seconds", "Time since that was published.");
  auto& items = GaugeFamily(registry, "genpin_model_catalog_items", "Items in it.");
  for (const ModelName& model : state->Models()) {
    const pb::Record& own = *state->Of(model).record;
    const prometheus::Labels label = {{"model", std::string(model.text())}};
    ages.Add(label).Set(AgeOf(own, own.floor().id()));
    items.Add(label).Set(static_cast<double>(Described(state->nodes, own.floor()).items()));
  }
  auto& arms = GaugeFamily(registry, "genpin_route_percent", "Each model's share of a route's keys.");
  for (const pb::ClusterStatus::Route& route : status.routes()) {
    for (const auto& [model, percent] : route.percent())
      arms.Add({{"route", route.name()}, {"model", model}}).Set(percent);
  }
  auto& nodes = GaugeFamily(registry, "genpin_nodes",
                            "Nodes that are live, or were lost in the last hour and not replaced.");
  for (const char* role : {"gateway", "replica"}) {
    for (const bool live : {true, false}) {
      nodes.Add({{"role", role}, {"state", live ? "live" : "lost"}})
          .Set(std::ranges::count_if(
              status.nodes(), [&](const auto& node) { return node.role() == role && node.live() == live; }));
    }
  }
  Gauge(registry, "genpin_problems", "Problems that nodes report; `genpin status` lists them.")
      .Set(status.problems_size());
  return registry.Collect();
}

}  // namespace genpin
