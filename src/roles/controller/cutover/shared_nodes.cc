#include "roles/controller/cutover/shared_nodes.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

#include "absl/algorithm/container.h"
#include "absl/strings/str_format.h"
#include "roles/controller/placement/records.h"
#include "rollout/record/fleet/assignment.h"
#include "rollout/record/lineup.h"

namespace genpin {
namespace {

using Rates = std::map<ModelName, double>;

constexpr size_t kMostProfiles = size_t{4} * kMostModels;
// Fewer requests a second may be an operator's, who tries the route before its callers come.
constexpr double kLeastRateOfRoute = 10;

double Sum(const Rates& rates) {
  double sum = 0;
  for (const auto& [model, rate] : rates) sum += rate;
  return sum;
}

Rates PresentRates(const ClusterState& state) {
  Rates rates;
  for (const ModelName& model : state.Models()) {
    double& rate = rates[model];
    for (const auto& [name, node] : state.nodes) rate += IsGateway(node) ? RateOf(model, node) : 0;
  }
  return rates;
}

// Without any present traffic, `default` has all.
Rates RatesAt(const pb::Traffic& peak, const ClusterState& state) {
  Rates rates = PresentRates(state);
  if (Sum(rates) == 0) rates[{}] = 1;
  for (const double all = Sum(rates); auto& [model, rate] : rates) rate *= peak.requests_per_second() / all;
  return rates;
}

double ShareOf(const pb::Route& route, const ModelName& model) {
  return static_cast<double>(PlacesOf(route)[std::string(model.text())]) / kRoutePlaces;
}

// Of the present requests. One that has none may yet get all.
double PartOfTraffic(const pb::Route& route, const LiveNodes& nodes) {
  double routed = 0;
  double all = 0;
  for (const pb::NodeStatus& node : std::views::values(nodes)) {
    if (!IsGateway(node)) continue;
    all += node.requests_per_second();
    if (!node.counts_routes()) routed += node.requests_per_second();
    if (node.route_rates().contains(route.name())) routed += node.route_rates().at(route.name());
  }
  return routed < kLeastRateOfRoute || routed >= all ? 1 : routed / all;
}

// The most that the route can have. A model may have other callers too.
double RateOfRoute(const pb::Route& route, const Rates& rates, const LiveNodes& nodes) {
  double most = Sum(rates) * PartOfTraffic(route, nodes);
  for (const auto& [model, rate] : rates) {
    if (const double share = ShareOf(route, model); rate > 0 && share > 0)
      most = std::min(most, rate / share);
  }
  return most;
}

// Every gateway holds each generation. Replicas count together, as placement divides the shards among them.
std::string LacksRoom(const ClusterState& state, const pb::Record& record, bool gateways) {
  const pb::ClusterConfig& config = record.config();
  std::vector<uint64_t> rooms;
  std::map<uint64_t, uint64_t> bytes;  // of one copy of each generation
  for (const auto& [name, node] : state.nodes) {
    if (IsGateway(node) != gateways || !BelongsTo(node, config) || node.memory_limit() == 0) continue;
    rooms.push_back(node.memory_limit() - std::min(node.memory_limit(), node.reserved_memory()));
    for (const pb::GenerationStatus& held : node.generations()) {
      uint64_t& most = bytes[held.generation().id()];
      most = std::max(most, held.load_bytes() * (gateways ? 1 : ShardCount(held.generation(), config)));
    }
  }
  const uint64_t serving = bytes[record.floor().id()];
  const uint64_t staged = bytes[record.staged().id()];
  if (static_cast<double>(staged) <= kTolerance * static_cast<double>(serving)) return "";
  const uint64_t copies = gateways ? 1 : std::min<uint64_t>(config.replicas(), rooms.size());
  const uint64_t needed = copies * Records(state).MemoryForRollouts(bytes);
  const uint64_t room = gateways ? std::ranges::min(rooms) : absl::c_accumulate(rooms, uint64_t{0});
  if (needed <= room) return "";
  return absl::StrFormat(
      "takes %d MiB of %s instead of %d, so all models and a rollout of the largest would need %d MiB, and "
      "there "
      "are %d",
      (copies * staged) >> 20, gateways ? "a gateway" : "the replicas", (copies * serving) >> 20,
      needed >> 20, room >> 20);
}

}  // namespace

bool ModelPeaks::Note(const ClusterState& state, const pb::Traffic& sustained, Instant now,
                      pb::TrafficPeaks& peaks) {
  const Rates rates = rates_[std::chrono::floor<std::chrono::seconds>(now)] = PresentRates(state);
  rates_.erase(rates_.begin(), rates_.upper_bound(now - std::chrono::minutes(1)));
  Rates requests;
  for (const auto& [model, rate] : rates_ | std::views::values | std::views::join) requests[model] += rate;
  const double all = Sum(requests);
  auto before = std::exchange(*peaks.mutable_models(), {});
  bool changed = false;
  for (const ModelName& model : std::views::keys(rates)) {
    pb::TrafficPeaks& own = (*peaks.mutable_models())[model.text()] = before[model.text()];
    pb::Traffic traffic;
    if (all > 0) traffic.set_requests_per_second(sustained.requests_per_second() * requests[model] / all);
    changed |= NoteTraffic(traffic, absl::Now(), own);
  }
  return changed || before.size() > rates.size();
}

Profile ModelCosts::Read(const pb::GenerationRef& generation) {
  if (generation.id() == 0) return {};
  if (profiles_.contains(generation.manifest())) return profiles_.at(generation.manifest());
  const absl::StatusOr<pb::Manifest> manifest = catalog_.ReadManifest(generation.manifest());
  if (!manifest.ok() && !IsLost(manifest.status())) return {};
  if (profiles_.size() == kMostProfiles) profiles_.clear();
  return profiles_[generation.manifest()] = manifest.ok() ? ProfileOf(*manifest) : Profile();
}

Profile ModelCosts::CostOf(const pb::Record& record) {
  if (!record.objections().empty()) return Read(record.floor());
  const auto us = [](const Profile& one) { return one.tower_us + one.gateway_search_us + one.replica_us; };
  return std::ranges::max({Read(record.floor()), Read(record.staged())}, {}, us);
}

Profile ModelCosts::MeanCost(const ClusterState& state, const Rates& rates) {
  Profile mean;
  for (const auto& [model, rate] : rates) {
    const Profile one = CostOf(*state.Of(model).record);
    const double share = rate / Sum(rates);
    for (const auto part :
         {&Profile::tower_us, &Profile::gateway_search_us, &Profile::replica_us, &Profile::replica_work})
      mean.*part += share * one.*part;
    mean.items += static_cast<uint64_t>(share * static_cast<double>(one.items));
  }
  return mean;
}

pb::Traffic ModelCosts::PeakOf(const ClusterState& state, const ModelName& model, const pb::Traffic& peak) {
  Rates rates = RatesAt(peak, state);
  // In a lull it has its own peak, and the others what that leaves.
  if (const auto stored = state.peaks.models().find(model.text());
      rates.at(model) < 1 && stored != state.peaks.models().end()) {
    const double had = genpin::PeakOf(stored->second, absl::Now()).requests_per_second();
    const double all = peak.requests_per_second();
    for (double& rate : std::views::values(rates)) rate *= had < all ? 1 - (had / all) : 0;
    rates[model] = had;
  }
  const pb::Record& record = *state.Of(model).record;
  pb::Traffic own = peak;
  own.set_requests_per_second(rates.at(model));
  // One that gets no requests adds nothing, however full the others make the cluster.
  if (!record.has_staged() || rates.at(model) == 0) return own;
  for (const auto& [other, rate] : rates) {
    if (other != model && rate > 0)
      AddOtherRequests(CostOf(*state.Of(other).record), rate, Read(record.floor()), own);
  }
  return own;
}

std::string ModelCosts::RouteDoesNotFit(const ClusterState& state, const pb::Route& route,
                                        const pb::Traffic& peak) {
  Rates staying = RatesAt(peak, state);
  const pb::Route* const before = FindRoute(state.record->lineup(), route.name());
  const double routed = before == nullptr ? Sum(staying) : RateOfRoute(*before, staying, state.nodes);
  Rates lost;
  Rates gained;
  for (auto& [model, rate] : staying) {
    const double had = before == nullptr ? rate : routed * ShareOf(*before, model);
    const double gets = routed * ShareOf(route, model);
    if (gets > had) gained[model] = gets - had;
    // An arm that answers nothing may be broken, and nothing must keep its keys there.
    if (gets < had && rate > 0) {
      lost[model] = had - gets;
      rate -= had - gets;
    }
  }
  if (lost.empty()) return "";
  const Profiles costs{MeanCost(state, lost), MeanCost(state, gained)};
  pb::Traffic moving;
  moving.set_requests_per_second(Sum(lost));
  for (const auto& [model, rate] : staying)
    AddOtherRequests(CostOf(*state.Of(model).record), rate, costs.serving, moving);
  const pb::Record& record = *state.record;
  const std::vector<Objection> found =
      DoesNotFit(costs, {}, moving, GroupsOf(state.nodes, record.config(), record.floor()), kTolerance);
  return found.empty() ? "" : found.front().text;
}

Crowding CrowdsOthersOut(const ClusterState& state, const ModelName& model) {
  const pb::Record& record = *state.Of(model).record;
  const auto serves_too = [&](const pb::Record* other) {
    return other != &record && other->floor().id() != 0;
  };
  if (!record.has_staged() || std::ranges::none_of(Records(state), serves_too)) return {};
  const std::string replicas = LacksRoom(state, record, /*gateways=*/false);
  return {record.staged().id(), replicas.empty() ? LacksRoom(state, record, /*gateways=*/true) : replicas};
}

}  // namespace genpin
