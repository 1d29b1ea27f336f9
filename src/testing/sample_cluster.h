// A cluster's state, written by hand.
#pragma once

#include <algorithm>
#include <optional>
#include <string>

#include "absl/strings/str_cat.h"
#include "rollout/record/cluster_state.h"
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
    node.set_cores(1);
    node.mutable_cpu()->add_cpus(0);
    pb::Member& member = *node.mutable_member();
    member.set_cluster_id("sample");
    member.set_name(name);
    member.set_host(name);
    member.set_peer_address(name);
    member.set_zone(zone);
    member.set_incarnation(++starts);
    if (shard) member.set_shard(*shard);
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

  pb::GenerationStatus& Set(const std::string& name, uint64_t id, pb::GenerationStatus::State state) {
    auto& generations = *nodes.at(name).mutable_generations();
    auto held = std::ranges::find(generations, id, [](const auto& one) { return one.generation().id(); });
    pb::GenerationStatus& status = held == generations.end() ? *generations.Add() : *held;
    *status.mutable_generation() = SampleGeneration(id);
    status.set_state(state);
    return status;
  }

  void SetAll(uint64_t id, pb::GenerationStatus::State state) {
    for (const auto& [name, node] : nodes) Set(name, id, state);
  }

  void Serve(uint64_t id) {
    *record.mutable_floor() = SampleGeneration(id);
    record.set_acknowledged(id);
    SetAll(id, pb::GenerationStatus::READY);
  }

  pb::Record record;
  LiveNodes nodes;
  Instant now;
  uint64_t starts = 0;
};

}  // namespace genpin
