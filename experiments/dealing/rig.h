// Runs the product's planner and merger against replicas of any design. Each core holds one shard
// at a time, so a catalog of any size fits. Every scan starts with the shard out of the caches.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "dealing/mapped_index.h"
#include "genpin/internal/index.pb.h"
#include "index/scan_pass.h"

namespace genpin {

inline constexpr uint32_t kCount = 200;

struct Scenario {
  // The same, answered exactly, with some further items that may tie with the last.
  Scenario Exact() const;

  std::span<const float> users;
  pb::SearchSettings settings;
  size_t batch = 0;
  std::optional<uint32_t> lost;
  uint32_t count = kCount;
};

struct Found {
  std::vector<int64_t> ids;
  std::vector<float> scores;
};

// Figures are for a mean query, over all its rounds.
struct Measured {
  std::vector<Found> answers;
  double gateway_us = 0;  // of the median batch
  double replica_us = 0;  // of the median batch
  double shards_asked = 0;
  double bytes = 0;
  double second_rounds = 0;
  double candidates = 0;
  double scanned = 0;
  std::vector<double> scanned_by_shard;
  std::vector<double> seconds_by_shard;  // of each shard's median batch
  double memory_bytes = 0;               // of all shards
};

struct Recall {
  double mean = 0;
  double worst = 1;
};
Recall Judge(const Measured& measured, const Measured& exact);

using Replica = std::function<ScanStats(size_t scenario, std::string_view request, std::string& reply)>;
Replica ProductReplica(ShardFile file);

// If `shards` is a multiple of the table's, neighbouring shards get the same request.
std::vector<Measured> Measure(const std::shared_ptr<const RoutingTable>& table, size_t shards,
                              std::span<const Scenario> scenarios,
                              const std::function<Replica(size_t shard, Arena&)>& load);

}  // namespace genpin
