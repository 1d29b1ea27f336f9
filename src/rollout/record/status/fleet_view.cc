#include "rollout/record/status/fleet_view.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "absl/algorithm/container.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "rollout/record/fleet/assignment.h"
#include "rollout/record/fleet/reach.h"
#include "rollout/record/fleet/standing.h"

namespace genpin {
namespace {

using Node = pb::ClusterStatus::Node;
using Counts = pb::ClusterStatus::Counts;

constexpr size_t kMostNamed = 5;

// The fields of Counts, which also give their names.
enum class State : uint8_t {
  kReady = Counts::kReadyFieldNumber,
  kLoading = Counts::kLoadingFieldNumber,
  kFailing = Counts::kFailingFieldNumber,
  kIdle = Counts::kIdleFieldNumber,
  kStopping = Counts::kStoppingFieldNumber,
  kLost = Counts::kLostFieldNumber,
};

const google::protobuf::FieldDescriptor* FieldOf(State state) {
  return Counts::descriptor()->FindFieldByNumber(static_cast<int>(state));
}

void Count(State state, Counts& counts) {
  const google::protobuf::Reflection& fields = *Counts::GetReflection();
  fields.SetUInt32(&counts, FieldOf(state), fields.GetUInt32(counts, FieldOf(state)) + 1);
}

State StateOf(const pb::NodeStatus& node, const Node& view, const pb::GenerationRef& generation,
              const Reach& reach) {
  if (node.member().draining()) return State::kStopping;
  if (reach.MostFail(node)) return State::kFailing;
  std::vector<uint32_t> parts(view.shards().begin(), view.shards().end());
  if (IsGateway(node)) parts = {0};
  if (generation.id() == 0 || parts.empty()) return State::kIdle;
  if (absl::c_any_of(parts, [&](uint32_t part) { return HasFailed(node, generation, part); }))
    return State::kFailing;
  return absl::c_all_of(parts, [&](uint32_t part) { return IsReady(node, generation, part); })
             ? State::kReady
             : State::kLoading;
}

using Members = std::vector<std::pair<const Node*, State>>;
using Sets = std::map<std::vector<uint32_t>, Members>;

// Replicas that missed a change of the layout form no set, and shards that nobody owns form empty ones.
void KeepToOneLayout(uint32_t shard_count, Sets& sets) {
  std::set<uint32_t> owned;
  for (const bool working : {true, false}) {
    std::erase_if(sets, [&](const Sets::value_type& set) {
      if (absl::c_any_of(set.second, [](const auto& one) { return one.second <= State::kLoading; }) !=
          working)
        return false;
      if (!working && absl::c_any_of(set.first, [&](uint32_t shard) { return owned.contains(shard); }))
        return true;
      owned.insert(set.first.begin(), set.first.end());
      return false;
    });
  }
  std::vector<uint32_t> run;
  for (uint32_t shard = 0; shard <= shard_count; ++shard) {
    if (shard < shard_count && !owned.contains(shard)) {
      run.push_back(shard);
    } else if (!run.empty()) {
      sets.try_emplace(std::exchange(run, {}));
    }
  }
}

// Of a set that is short of ready members.
std::string WaitOf(const Members& members, const ClusterState& state, size_t replicas) {
  std::vector<std::string_view> loading;
  std::vector<std::string_view> missing;
  bool all_recent = true;
  for (const auto& [node, its_state] : members) {
    if (its_state == State::kLoading) loading.emplace_back(node->name());
    if (its_state <= State::kLoading) continue;
    missing.emplace_back(node->name());
    all_recent = all_recent && std::chrono::seconds(node->failed_seconds()) < kPlaceKeptFor;
  }
  std::vector<std::string> waits;
  if (!loading.empty()) waits.push_back(SomeNames(loading) + " to load");
  if (members.size() - missing.size() < replicas) {
    const char* other = state.leader.empty() ? "a controller" : "another replica";
    waits.push_back(
        missing.empty()
            ? other
            : absl::StrCat(SomeNames(missing), " to work again",
                           all_recent && !state.leader.empty() ? "" : absl::StrCat(", or ", other)));
  }
  return absl::StrJoin(waits, ", and ");
}

std::string WaitOf(const pb::PlacementReport& report) {
  const std::string sets = absl::StrCat(report.sets_wanted(), report.sets_wanted() == 1 ? " set" : " sets");
  std::vector<std::string> waits;
  if (report.most_fail()) {
    waits.emplace_back("most replicas to work again; they failed together, so the sets are kept");
  } else if (report.wait() == pb::PlacementReport::RETURNS) {
    waits.push_back(absl::StrCat("lost or failing replicas, for up to ",
                                 kAwaitedFor / std::chrono::minutes(1), " minutes, before it forms ", sets));
  }
  if (report.wait() == pb::PlacementReport::JOINERS)
    waits.push_back("the fleet to stop growing, before it forms " + sets);
  if (report.wait() == pb::PlacementReport::MEMORY)
    waits.push_back("more replicas, since these lack the memory to form " + sets);
  if (!report.too_small().empty()) {
    waits.push_back(absl::StrCat("more memory on ",
                                 SomeNames({report.too_small().begin(), report.too_small().end()}),
                                 ", where no set's shards fit"));
  }
  return absl::StrJoin(waits, "; and for ");
}

}  // namespace

void AddFleet(const ClusterState& state, const pb::Record& record, pb::ClusterStatus& status) {
  const pb::GenerationRef& generation = record.floor().id() != 0 ? record.floor() : record.staged();
  const Reach reach(state.nodes, record.config());
  std::map<std::string_view, pb::ClusterStatus::Zone> zones;
  std::map<uint32_t, uint32_t> copies;  // that gateways can use, by shard
  Sets sets;
  for (Node& view : *status.mutable_nodes()) {
    State its_state = State::kLost;
    if (const auto live = state.nodes.find(view.name()); live != state.nodes.end()) {
      const pb::NodeStatus& node = live->second;
      its_state = StateOf(node, view, generation, reach);
      view.set_cores(node.member().cores());
      *view.mutable_handing_over() = LayoutOf(node.member().assignment(), ShardCount(record)).leaving();
      const bool usable = !node.member().draining() && !reach.MostFail(node);
      for (const uint32_t shard : HeldShards(node.member().assignment(), ShardCount(record)))
        copies[shard] += usable && IsReady(node, generation, shard) ? 1 : 0;
    }
    if (const auto plan = state.plans.find(view.name()); plan != state.plans.end())
      view.set_failed_seconds(plan->second.failed_seconds());
    view.set_state(FieldOf(its_state)->name());
    pb::ClusterStatus::Zone& zone = zones[view.zone()];
    Count(its_state, view.role() == "gateway" ? *zone.mutable_gateways() : *zone.mutable_replicas());
    if (!view.shards().empty())
      sets[{view.shards().begin(), view.shards().end()}].emplace_back(&view, its_state);
  }

  for (auto& [name, zone] : zones) {
    zone.set_name(name);
    // So that JSON has both.
    zone.mutable_replicas();
    zone.mutable_gateways();
    *status.add_zones() = std::move(zone);
  }
  KeepToOneLayout(ShardCount(record), sets);
  for (const auto& [shards, members] : sets) {
    pb::ClusterStatus::Set& set = *status.add_sets();
    set.mutable_shards()->Add(shards.begin(), shards.end());
    set.set_copies(
        std::ranges::min(std::views::transform(shards, [&](uint32_t shard) { return copies[shard]; })));
    Counts& counts = *set.mutable_replicas();
    std::set<std::string> its_zones;
    for (const auto& [node, its_state] : members) {
      Count(its_state, counts);
      if (its_state != State::kReady) continue;
      set.set_cores(set.cores() + node->cores());
      its_zones.insert(node->zone());
    }
    set.mutable_zones()->Add(its_zones.begin(), its_zones.end());
    if (generation.id() != 0 && counts.ready() < record.config().replicas())
      set.set_waiting_for(WaitOf(members, state, record.config().replicas()));
  }
  for (const pb::ControllerReport& report : std::views::values(state.controllers)) {
    if (report.name() == state.leader && report.has_placement())
      status.set_placement_waits_for(WaitOf(report.placement()));
  }
}

std::string SomeNames(const std::vector<std::string_view>& names) {
  const size_t named = std::min(names.size(), kMostNamed);
  return absl::StrCat(absl::StrJoin(names.begin(), names.begin() + named, ", "),
                      named < names.size() ? absl::StrCat(" and ", names.size() - named, " more") : "");
}

}  // namespace genpin
