// The gateway's half of one generation's index.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "genpin/internal/index.pb.h"
#include "index/formats.h"

namespace genpin {

// Thread-safe. Queries go through a SearchBatch.
class Searcher {
 public:
  static constexpr int kMaxBoost = 6;

  static absl::StatusOr<std::unique_ptr<Searcher>> Open(const Path& routing,
                                                        const pb::SearchSettings& settings);
  Searcher(std::shared_ptr<const RoutingTable> table, pb::SearchSettings settings);

  size_t dim() const { return table_->dim; }
  uint32_t shards() const { return table_->shards(); }
  const RoutingTable& table() const { return *table_; }
  const pb::SearchSettings& settings() const { return settings_; }
  float items() const { return items_; }
  float items_in(uint32_t shard) const { return shard_items_[shard]; }

  // Effort above the calibrated one, for later batches. Each level cuts the expected misses by
  // about four, and kMaxBoost scans everything.
  void set_boost(int level) const { boost_ = level; }
  int boost() const { return boost_; }

  // The share of recent hits that were not taken down, by which later queries ask for more.
  void NoteTakedowns(size_t hits, size_t taken_down) const;
  float surviving_share() const { return surviving_share_; }

 private:
  std::shared_ptr<const RoutingTable> table_;
  pb::SearchSettings settings_;
  std::vector<float> shard_items_;
  float items_ = 0;
  mutable std::atomic<int> boost_ = 0;
  mutable std::atomic<float> surviving_share_ = 1;
};

}  // namespace genpin
