// A whole index in one process, for publishing and tests.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/status/statusor.h"
#include "base/file.h"
#include "genpin/internal/index.pb.h"
#include "search/index/search_batch.h"
#include "search/index/shard.h"

namespace genpin {

// Reads `directory`/index.json.
absl::StatusOr<pb::IndexDescription> ReadIndexDescription(const Path& directory);

class LocalIndex {
 public:
  // Does not verify checksums.
  static absl::StatusOr<std::unique_ptr<LocalIndex>> Open(const Path& directory);

  const pb::IndexDescription& description() const { return description_; }
  const std::shared_ptr<const RoutingTable>& routing() const { return routing_; }
  const std::vector<std::unique_ptr<Shard>>& shards() const { return shards_; }

  // The vectors of those of `ids` that are in the index. Walks all ids, so ask once.
  absl::flat_hash_map<int64_t, std::vector<float>> VectorsOf(std::span<const int64_t> ids) const;

  // Calls `visit` with every item's id and float32 vector, in no particular order, on this thread.
  void ForEachItem(absl::FunctionRef<void(int64_t id, std::span<const float> row)> visit) const;

  // `count` items drawn uniformly, as [count, dim].
  std::vector<float> SampleVectors(size_t count, uint64_t seed) const;

  struct Cost {
    double gateway_seconds = 0;
    double replica_seconds = 0;
    uint64_t bytes = 0;          // of requests and replies
    uint64_t second_rounds = 0;  // queries that took more than one
    ScanStats scanned;
  };

  // Runs `batch` to its end on this thread.
  Cost Run(SearchBatch& batch, absl::FunctionRef<void(size_t query, const Answer&)> on_answer) const;

 private:
  pb::IndexDescription description_;
  std::shared_ptr<const RoutingTable> routing_;
  std::vector<std::unique_ptr<Shard>> shards_;
};

}  // namespace genpin
