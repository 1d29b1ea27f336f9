// A cluster's state, written by hand.
#pragma once

#include <algorithm>
#include <optional>
#include <string>

#include "absl/strings/str_cat.h"
#include "io/frames/frame.h"
#include "rollout/record/cluster_state.h"
#include "rollout/record/fleet/assignment.h"
#include "rollout/record/fleet/short_status.h"
#include "rollout/record/record.h"

namespace genpin {

inline pb::GenerationRef SampleGeneration(uint64_t id) { return RefOf({id, absl::StrCat("manifest", id)}); }

struct SampleCluster {
  SampleCluster(uint32_t shards, uint32_t replicas) {
    pb::ClusterConfig& config = *record.mutable_config();
    config.set_cluster_id("sample");
    config.set_shards(shards);
    config.set_replicas(replicas);
    config.set_permit_ms(5000);
    config.set_request_ms(1000);
  }

  // Each node has a host and an address of its own name.
  pb::NodeStatus& AddReplica(const std::string& name, std::optional<uint32_t> shard,
                             const std::string& zone = "a") {
    pb::NodeStatus& node = nodes[name] = {};
    node.mutable_cpu()->add_cpus(0);
    pb::Member& member = *node.mutable_member();
    member.set_cluster_id("sample");
    member.set_name(name);
    member.set_host(name);
    member.set_peer_address(name);
    member.set_zone(zone);
    member.set_incarnation(++starts);
    member.set_cores(1);
    member.mutable_release()->set_frames(kFrameVersion);
    if (shard) {
      pb::Assignment::Layout& layout = *member.mutable_assignment()->add_layouts();
      layout.set_shard_count(record.config().shards());
      layout.add_shards(*shard);
    }
    return node;
  }

  pb::NodeStatus& AddGateway(const std::string& name) {
    pb::NodeStatus& node = AddReplica(name, std::nullopt);
    node.mutable_member()->set_role(pb::GATEWAY);
    return node;
  }

  // Replicas "0a", "0b", ..., "1a", ... in zones of those letters, and gateways "ga" and "gb".
  void Fill() {
    for (uint32_t shard = 0; shard < record.config().shards(); ++shard) {
      for (uint32_t replica = 0; replica < record.config().replicas(); ++replica) {
        const std::string zone(1, static_cast<char>('a' + replica));
        AddReplica(absl::StrCat(shard, zone), shard, zone);
      }
    }
    AddGateway("ga");
    AddGateway("gb");
  }

  // Of the node's first shard, unless one is given.
  pb::GenerationStatus& Set(const std::string& name, uint64_t id, pb::GenerationStatus::State state,
                            std::optional<uint32_t> shard = std::nullopt) {
    pb::NodeStatus& node = nodes.at(name);
    if (!shard && !IsGateway(node)) shard = ShardsOf(name, id).at(0);
    auto& generations = *node.mutable_generations();
    auto held = std::ranges::find_if(generations, [&](const pb::GenerationStatus& one) {
      return one.generation().id() == id && one.shard() == shard.value_or(0);
    });
    const bool is_new = held == generations.end();
    pb::GenerationStatus& status = is_new ? *generations.Add() : *held;
    *status.mutable_generation() = Generation(id);
    if (shard) status.set_shard(*shard);
    status.set_state(state);
    if (is_new) SortCopies(node);
    return status;
  }

  pb::GenerationRef Generation(uint64_t id) const {
    pb::GenerationRef generation = SampleGeneration(id);
    if (shard_counts.contains(id)) generation.set_shards(shard_counts.at(id));
    return generation;
  }

  std::vector<uint32_t> ShardsOf(const std::string& name, uint64_t id) const {
    return HeldShards(nodes.at(name).member().assignment(), ShardCount(Generation(id), record.config()));
  }

  void SetAll(uint64_t id, pb::GenerationStatus::State state) {
    for (const auto& [name, node] : nodes) {
      if (IsGateway(node)) Set(name, id, state);
      for (const uint32_t shard : ShardsOf(name, id)) Set(name, id, state, shard);
    }
  }

  void Serve(uint64_t id) {
    *record.mutable_floor() = Generation(id);
    record.set_acknowledged(id);
    SetAll(id, pb::GenerationStatus::READY);
  }

  pb::Record record;
  std::map<uint64_t, uint32_t> shard_counts;  // of the generations that have their own
  LiveNodes nodes;
  Instant now;
  uint64_t starts = 0;
};

}  // namespace genpin
