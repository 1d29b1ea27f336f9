// The memory that each kept generation would take, by what the store has of it and of the item log.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "roles/controller/items/item_room.h"
#include "roles/controller/items/stream_prices.h"
#include "rollout/items/kept_runs.h"

namespace genpin {

// Not thread-safe.
class KeptSizeMeter {
 public:
  KeptSizeMeter(Etcd& etcd, ItemLog log) : etcd_(etcd), log_(log) {}

  // Writes wait meanwhile, so each call reads only so much of the log.
  absl::StatusOr<KeptSizes> Measure(const ClusterState& state, const pb::ItemLogHead& head);

 private:
  absl::Status ReadKept(const ClusterState& state);

  Etcd& etcd_;
  const ItemLog log_;
  std::vector<KeptGeneration> kept_;
  std::vector<uint64_t> wanted_;  // when those were read
  Instant kept_until_;
  std::map<std::string, StreamPrices> streams_;  // by run
};

}  // namespace genpin
