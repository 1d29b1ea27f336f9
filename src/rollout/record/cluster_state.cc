#include "rollout/record/cluster_state.h"

#include <algorithm>

#include "absl/base/no_destructor.h"
#include "absl/strings/strip.h"
#include "base/status.h"
#include "rollout/record/fleet/assignment.h"
#include "rollout/record/fleet/short_status.h"
#include "rollout/record/keys.h"
#include "rollout/record/lineup.h"
#include "rollout/record/record.h"

namespace genpin {
namespace {

template <typename Map>
void Put(Map& map, std::string_view name, const std::optional<std::string>& value) {
  const std::string key(name);
  if (!value || !map[key].ParseFromString(*value)) map.erase(key);
}

void PutText(KeyValues& texts, std::string_view name, const std::optional<std::string>& value) {
  const auto put = texts.insert_or_assign(std::string(name), value.value_or("")).first;
  if (!value) texts.erase(put);
}

void ApplyTo(ModelState& state, const ModelName& model, const Etcd::Entry& entry) {
  const std::string value = entry.value.value_or("");
  if (entry.key == keys::Record(model)) {
    state.record = entry.value ? ParseRecord(value) : NoRecordError();
  } else if (entry.key == keys::WaitingFor(model)) {
    state.waiting_for = value;
  } else if (entry.key == keys::WaitReason(model)) {
    if (!pb::WaitReason_Parse(value, &state.wait_reason)) state.wait_reason = pb::WAIT_NOTHING;
  } else if (entry.key == keys::RollbackTargets(model)) {
    if (!state.rollback_targets.ParseFromString(value)) state.rollback_targets.Clear();
  } else if (entry.key == keys::Waited(model)) {
    if (!state.waited.ParseFromString(value)) state.waited.Clear();
  }
}

}  // namespace

absl::Status NoRecordError() {
  return absl::NotFoundError(
      "etcd holds no record of the cluster; if etcd was wiped run `genpin recover`, or else start a "
      "controller");
}

std::vector<std::string> ModelState::Keys(const ModelName& model) {
  return {keys::Record(model), keys::WaitingFor(model), keys::WaitReason(model), keys::RollbackTargets(model),
          keys::Waited(model)};
}

std::vector<std::string> ClusterState::Keys() {
  std::vector<std::string> all = ModelState::Keys({});
  all.insert(all.end(), {keys::kLeader, keys::kPeaks, keys::kKnownGateways, keys::kStatuses, keys::kPlans,
                         keys::kControllers, keys::kNotices, keys::kTakedownObstacle,
                         absl::StrCat(keys::kTakedownQueue, keys::kFailures),
                         absl::StrCat(keys::kTakedownQueue, keys::kTickets)});
  return all;
}

void ClusterState::Apply(const Etcd::Entry& entry) {
  std::string_view key = entry.key;
  if (absl::ConsumePrefix(&key, keys::kStatuses)) {
    Put(nodes, key, entry.value);
    if (const auto node = nodes.find(key); node != nodes.end()) Lengthen(node->second);
  } else if (absl::ConsumePrefix(&key, keys::kPlans)) {
    Put(plans, key, entry.value);
  } else if (absl::ConsumePrefix(&key, keys::kControllers)) {
    Put(controllers, key, entry.value);
  } else if (key == keys::kPlansStamp) {
    plans_stamp.value = entry.value;
  } else if (key == keys::kLeader) {
    leader = entry.value.value_or("");
    leader.resize(std::min(leader.size(), leader.rfind('#')));
  } else if (key == keys::kPeaks) {
    if (!peaks.ParseFromString(entry.value.value_or(""))) peaks.Clear();
  } else if (key == keys::kKnownGateways) {
    if (!known_gateways.ParseFromString(entry.value.value_or(""))) known_gateways.Clear();
  } else if (absl::ConsumePrefix(&key, keys::kStoreAsks)) {
    Put(store_asks, key, entry.value);
  } else if (absl::ConsumePrefix(&key, keys::kNotices)) {
    PutText(notices, key, entry.value);
  } else if (key == keys::kTakedownObstacle) {
    takedown_obstacle = entry.value.value_or("");
  } else if (absl::ConsumePrefix(&key, keys::kTakedownQueue)) {
    if (absl::ConsumePrefix(&key, keys::kTickets)) {
      const auto ticket = queued_takedowns.emplace(key).first;
      if (!entry.value) queued_takedowns.erase(ticket);
    } else if (absl::ConsumePrefix(&key, keys::kFailures)) {
      PutText(failed_takedowns, key, entry.value);
    }
  } else if (absl::ConsumePrefix(&key, keys::kAll)) {
    if (entry.key == keys::kRecord) record_entry.value = entry.value;
    const absl::StatusOr<ModelName> owner = ModelName::Parse(key.substr(0, key.find('/')));
    if (owner.ok()) ApplyTo(owner->is_default() ? *this : others[*owner], *owner, entry);
  }
}

const ModelState& ClusterState::Of(const ModelName& one) const {
  static const absl::NoDestructor<ModelState> kNone;
  if (one.is_default()) return *this;
  return others.contains(one) ? others.at(one) : *kNone;
}

std::vector<ModelName> ClusterState::Models() const {
  std::vector<ModelName> models(1);
  if (!record.ok()) return models;
  for (const ModelName& one : OtherModels(record->lineup())) {
    if (Of(one).record.ok()) models.push_back(one);
  }
  return models;
}

ClusterState ClusterState::For(const ModelName& one) const {
  ClusterState narrow = *this;
  narrow.model = one;
  static_cast<ModelState&>(narrow) = Of(one);
  for (auto& [name, node] : narrow.nodes) {
    const double all = node.requests_per_second();
    NarrowTo(one, node);
    narrow.others_answer |= node.requests_per_second() < all;
  }
  if (!one.is_default() && record.ok() && narrow.record.ok()) {
    SetTakedownsInForce(*narrow.record, TakedownsInForce(*record));
    narrow.record->set_public_id(record->public_id());
    *narrow.record->mutable_drained() = record->drained();
  }
  return narrow;
}

double RateOf(const ModelName& model, const pb::NodeStatus& gateway) {
  double rest = gateway.requests_per_second();
  for (const pb::ModelStatus& other : gateway.models()) {
    if (other.name() == model.text()) return other.requests_per_second();
    rest -= other.requests_per_second();
  }
  // The rates are not taken at one instant.
  return model.is_default() && (gateway.models().empty() || rest >= 1) ? rest : 0;
}

void NarrowTo(const ModelName& model, pb::NodeStatus& node) {
  if (IsGateway(node)) node.set_requests_per_second(RateOf(model, node));
  auto& refusals = *node.mutable_refusals();
  const auto is_anothers = [&](const pb::Refusals& one) {
    return !one.model().empty() && one.model() != model.text();
  };
  refusals.erase(std::remove_if(refusals.begin(), refusals.end(), is_anothers), refusals.end());
  if (model.is_default()) return;
  const auto found = std::ranges::find(node.models(), model.text(), &pb::ModelStatus::name);
  const pb::ModelStatus& own = found == node.models().end() ? pb::ModelStatus::default_instance() : *found;
  *node.mutable_floor() = own.floor();
  *node.mutable_canary() = own.canary();
  *node.mutable_canary_report() = own.canary_report();
  *node.mutable_trial() = own.trial();
  *node.mutable_attributes_in_use() = own.attributes_in_use();
  node.set_epoch(own.epoch());
  node.clear_takedowns();
}

absl::StatusOr<std::map<ModelName, pb::Record>> ReadOtherRecords(Etcd& etcd, const pb::Lineup& lineup) {
  std::map<ModelName, pb::Record> records;
  if (lineup.models().empty()) return records;
  Etcd::Transaction reading;
  for (const ModelName& model : OtherModels(lineup)) reading.reads.push_back(keys::Record(model));
  ASSIGN_OR_RETURN(const Etcd::Result found, etcd.Run(reading, std::chrono::seconds(3)));
  for (const ModelName& model : OtherModels(lineup)) {
    if (const std::optional<std::string> value = found.Find(keys::Record(model))) {
      ASSIGN_OR_RETURN(records[model], ParseRecord(*value));
    }
  }
  return records;
}

bool AllAreUpgraded(const ClusterState& state, uint32_t format) {
  const auto reads_it = [&](const auto& program) { return program.record_format() >= format; };
  return std::ranges::all_of(std::views::values(state.controllers), reads_it) &&
         std::ranges::all_of(std::views::values(state.nodes),
                             [&](const pb::NodeStatus& node) { return reads_it(node.member().release()); });
}

uint64_t HighestLineupHeard(const ClusterState& state, const pb::ClusterConfig& config) {
  uint64_t highest = 0;
  for (const auto& [name, node] : state.nodes) {
    if (BelongsTo(node, config)) highest = std::max(highest, node.lineup());
  }
  return highest;
}

std::string TakedownsWaitFor(const ClusterState& state) {
  if (state.leader.empty()) return "a controller: none is running";
  return state.takedown_obstacle.empty() ? "the controller and the gateways to read it"
                                         : state.takedown_obstacle;
}

bool BelongsTo(const pb::NodeStatus& node, const pb::ClusterConfig& config) {
  return node.member().cluster_id() == config.cluster_id();
}

bool IsGateway(const pb::NodeStatus& node) { return node.member().role() == pb::GATEWAY; }

const pb::GenerationStatus* FindCopy(const pb::NodeStatus& node, const pb::GenerationRef& generation,
                                     std::optional<uint32_t> shard) {
  const auto place = [](const pb::GenerationStatus& held) {
    return std::pair(held.generation().id(), held.shard());
  };
  const auto& copies = node.generations();
  const bool whole = copies.empty() || !copies[0].has_shard();
  const std::pair wanted(generation.id(), whole ? 0 : shard.value_or(UINT32_MAX));
  const auto held = std::ranges::lower_bound(copies, wanted, {}, place);
  const bool found = held != copies.end() && place(*held) == wanted &&
                     held->generation().manifest() == generation.manifest();
  return found ? &*held : nullptr;
}

bool IsReady(const pb::NodeStatus& node, const pb::GenerationRef& generation, std::optional<uint32_t> shard) {
  const pb::GenerationStatus* held = FindCopy(node, generation, shard);
  return held != nullptr && held->state() == pb::GenerationStatus::READY;
}

bool HasFailed(const pb::NodeStatus& node, const pb::GenerationRef& generation, uint32_t shard) {
  const pb::GenerationStatus* held = FindCopy(node, generation, shard);
  return held != nullptr && held->state() != pb::GenerationStatus::READY && !held->problem().empty();
}

pb::GenerationStatus::State StateOnDisk(const pb::GenerationStatus& held) {
  return held.has_repair() ? held.repair() : held.state();
}

std::vector<Group> GroupsOf(const LiveNodes& nodes, const pb::ClusterConfig& config,
                            const pb::GenerationRef& generation) {
  const uint32_t shards = ShardCount(generation, config);
  std::vector<Group> groups(shards + 1);
  for (const auto& [name, node] : nodes) {
    const pb::Member& member = node.member();
    if (!BelongsTo(node, config) || member.draining()) continue;
    if (IsGateway(node)) groups.back().push_back(&node);
    for (const uint32_t shard : HeldCopies(member.assignment(), generation.id(), shards))
      groups[shard].push_back(&node);
  }
  return groups;
}

std::span<const Group> ShardGroups(const std::vector<Group>& groups) {
  return std::span(groups).first(groups.size() - 1);
}

const Group& Gateways(const std::vector<Group>& groups) { return groups.back(); }

size_t CountReady(const Group& group, const pb::GenerationRef& generation, std::optional<uint32_t> shard) {
  return std::ranges::count_if(group,
                               [&](const pb::NodeStatus* node) { return IsReady(*node, generation, shard); });
}

size_t CountCovered(const std::vector<Group>& groups, const pb::GenerationRef& generation) {
  size_t covered = 0;
  for (uint32_t shard = 0; shard < ShardGroups(groups).size(); ++shard)
    covered += CountReady(groups[shard], generation, shard) > 0 ? 1 : 0;
  return covered;
}

}  // namespace genpin
