// The gateway's half of one generation's index.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <vector>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "genpin/internal/index.pb.h"
#include "search/index/dial.h"
#include "search/index/formats.h"
#include "search/index/merger.h"
#include "search/index/search.h"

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

  // One for each Shortfall. They add to the calibrated effort.
  using Levels = std::array<int, kShortfalls>;
  Levels levels() const;

  Effort FirstEffort(const Search& search, const Levels& levels, bool takedowns, bool exact) const;

  // What a batch's round showed.
  struct Outcome {
    size_t first_rounds = 0;
    std::array<size_t, kShortfalls> shortfalls{};  // of those
    size_t hits = 0;
    size_t hits_taken_down = 0;
  };
  void Note(const Levels& levels, const Outcome& outcome) const;

  // How many first rounds have failed in this way.
  uint64_t shortfalls(Shortfall kind) const { return shortfalls_[static_cast<size_t>(kind)]; }

 private:
  std::shared_ptr<const RoutingTable> table_;
  pb::SearchSettings settings_;
  std::vector<float> shard_items_;
  float items_ = 0;
  mutable std::atomic<int> boost_ = 0;
  mutable std::array<Dial, kShortfalls> dials_{Dial(12), Dial(10), Dial(1)};
  mutable std::array<std::atomic<uint64_t>, kShortfalls> shortfalls_{};
  mutable std::atomic<float> surviving_share_ = 1;  // of recent hits, after takedowns
};

}  // namespace genpin
