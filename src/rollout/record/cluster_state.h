// Everything that etcd holds about a cluster, parsed.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "genpin/internal/control.pb.h"
#include "genpin/internal/identity.pb.h"
#include "genpin/internal/leader.pb.h"
#include "io/etcd/etcd.h"
#include "rollout/record/keys.h"
#include "rollout/record/record.h"

namespace genpin {

// The nodes whose leases run, by name.
using LiveNodes = std::map<std::string, pb::NodeStatus, std::less<>>;
using Plans = std::map<std::string, pb::NodePlan, std::less<>>;

// What to tell an operator when etcd has no record.
absl::Status NoRecordError();

// What each model has for itself.
struct ModelState {
  static std::vector<std::string> Keys(const ModelName& model);

  absl::StatusOr<pb::Record> record = NoRecordError();
  std::string waiting_for;
  pb::WaitReason wait_reason = pb::WAIT_NOTHING;
  pb::GenerationIds rollback_targets;
  pb::Waited waited;
};

// Its base is the state of `model`.
struct ClusterState : ModelState {
  // The keys that `status` needs, but for those of other models.
  static std::vector<std::string> Keys();

  void Apply(const Etcd::Entry& entry);

  // These three need a state that is not itself the result of For.
  const ModelState& Of(const ModelName& one) const;
  // `default`, and then the others of the lineup that have a record.
  std::vector<ModelName> Models() const;
  // A copy, as if the cluster had only that model. Its record also has the takedowns and the drained names,
  // and so is not for writing.
  ClusterState For(const ModelName& one) const;

  ModelName model;
  std::map<ModelName, ModelState> others;
  bool others_answer = false;  // set by For, as some refusals are of no known model
  std::string leader;          // a controller's name; empty if none leads
  pb::TrafficPeaks peaks;
  pb::KnownGateways known_gateways;
  std::set<std::string> queued_takedowns;  // their digests
  std::string takedown_obstacle;
  KeyValues failed_takedowns;  // by purpose; see LogClient::Submit
  KeyValues notices;
  std::map<std::string, pb::StoreAsk, std::less<>> store_asks;  // by token
  std::vector<std::string> alarms;                              // etcd's own, which are under no key
  LiveNodes nodes;
  Plans plans;
  std::map<std::string, pb::ControllerReport, std::less<>> controllers;
  // As etcd holds them, for a write to expect.
  Etcd::Entry record_entry{keys::kRecord};
  Etcd::Entry plans_stamp{keys::kPlansStamp};
};

// Makes a node's status say what it would if the cluster had only that model.
void NarrowTo(const ModelName& model, pb::NodeStatus& node);
// The requests of that model that a gateway answers in a second.
double RateOf(const ModelName& model, const pb::NodeStatus& gateway);

// The records of the lineup's models, as far as etcd has them.
absl::StatusOr<std::map<ModelName, pb::Record>> ReadOtherRecords(Etcd& etcd, const pb::Lineup& lineup);

// Whether every node and controller that is listed can read a record of this format.
bool AllAreUpgraded(const ClusterState& state, uint32_t format = kRecordFormat);

// The highest version that a node goes by. Both etcd and the store may have lost it.
uint64_t HighestLineupHeard(const ClusterState& state, const pb::ClusterConfig& config);

// What a queued takedown waits for, in words that complete "waiting for ...".
std::string TakedownsWaitFor(const ClusterState& state);

// False for a node whose disk belongs to another cluster, or that has not joined yet.
bool BelongsTo(const pb::NodeStatus& node, const pb::ClusterConfig& config);
bool IsGateway(const pb::NodeStatus& node);
// The node's copy of a shard, or a gateway's of the generation, whatever `shard` is. Null if the node
// neither holds nor wants it.
const pb::GenerationStatus* FindCopy(const pb::NodeStatus& node, const pb::GenerationRef& generation,
                                     std::optional<uint32_t> shard = std::nullopt);
bool IsReady(const pb::NodeStatus& node, const pb::GenerationRef& generation,
             std::optional<uint32_t> shard = std::nullopt);
// Whether its last attempt to load the copy failed.
bool HasFailed(const pb::NodeStatus& node, const pb::GenerationRef& generation, uint32_t shard);
// What matters for fetching and copying, which a repair sets back.
pb::GenerationStatus::State StateOnDisk(const pb::GenerationStatus& held);

// Nodes that need the same files and can stand in for each other: a shard's replicas, or the gateways.
using Group = std::vector<const pb::NodeStatus*>;

// One group for each shard of the generation, and last the gateways. A replica is in the group of each
// shard that it holds. Leaves out nodes that are about to stop.
std::vector<Group> GroupsOf(const LiveNodes& nodes, const pb::ClusterConfig& config,
                            const pb::GenerationRef& generation = {});
std::span<const Group> ShardGroups(const std::vector<Group>& groups);
const Group& Gateways(const std::vector<Group>& groups);
// A shard's ready copies, or the ready gateways.
size_t CountReady(const Group& group, const pb::GenerationRef& generation,
                  std::optional<uint32_t> shard = std::nullopt);
// How many shards have a ready copy.
size_t CountCovered(const std::vector<Group>& groups, const pb::GenerationRef& generation);

}  // namespace genpin
