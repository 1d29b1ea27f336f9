// The replica's half of an index that was dealt at random.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "absl/status/statusor.h"
#include "search/dealt/dealt_queries.h"
#include "search/dealt/lane_tiles.h"
#include "search/dealt/look_rules.h"
#include "search/dealt/step_finder.h"
#include "search/format/items.h"
#include "search/scan/back_end.h"

namespace genpin {

// Thread-safe. It reads nothing from disk once it is open.
class DealtShard final : public LoadedShard {
 public:
  // A group has a multiple of so many runs, so that no slice of as many spans two.
  static constexpr size_t kSliceRuns = 8;
  // No such slice has more tiles, unless the shard is probed.
  static constexpr size_t kSliceTiles = 128;

  // DATA_LOSS if the file is not that shard of `index`, which has groups.
  static absl::StatusOr<std::unique_ptr<DealtShard>> Open(const pb::IndexDescription& index,
                                                          const pb::SearchSettings& settings, uint32_t number,
                                                          const Path& path);

  DealtShard(Items items, std::vector<Rotation> rotations, LaneTiles tiles, Strips strips,
             std::shared_ptr<const Rulebook> rules);

  uint32_t number() const override { return items_.shard; }
  size_t dim() const override { return items_.dim; }
  size_t size() const override { return items_.size(); }
  size_t runs() const override { return runs_.size(); }
  std::span<const int64_t> ids() const override { return items_.ids; }
  const Places& places() const override { return tiles_.places(); }
  void CopyVector(size_t item, std::span<float> vector) const override {
    items_.Row(item).CopyTo(vector.data());
  }
  ShardAttributes& attributes() const override { return attributes_; }
  void Prepare(ScanJob& job) const override { QueriesOf(job); }
  size_t QueryBytes(size_t shards) const override;
  Eligibility Hide(IdTest hide) const override {
    return tiles_.places().Hide([&](uint32_t item) { return hide(items_.ids[item]); });
  }
  Eligibility Show(const Eligibility& before, IdTest show) const override {
    return tiles_.places().Show(before, [&](uint32_t item) { return show(items_.ids[item]); });
  }

  // Some tiles of one group.
  struct Stretch {
    uint32_t group;  // within the shard
    size_t first;
    size_t end;
  };
  const Stretch& Run(size_t run) const { return runs_[run]; }

  const Items& items() const { return items_; }
  const LaneTiles& tiles() const { return tiles_; }
  // Only if the rules are probed.
  const Strips& strips() const { return strips_; }
  const Rulebook& rules() const { return *rules_; }
  const ListScorer& lists() const { return lists_; }
  const Rotation& RotationOf(uint32_t group) const { return rotations_[group]; }
  const StepFinder& StepsOf(uint32_t group) const { return steps_[group]; }
  // Which of the index's rotations that is.
  uint32_t NumberOf(uint32_t group) const {
    return rules_->lossy() ? 0 : (number() * rotations_.size()) + group;
  }
  const DealtQueries& QueriesOf(ScanJob& job) const;

 private:
  Items items_;
  std::vector<Rotation> rotations_;
  std::vector<StepFinder> steps_;
  LaneTiles tiles_;
  Strips strips_;
  std::shared_ptr<const Rulebook> rules_;
  ListScorer lists_;
  std::vector<Stretch> runs_;
  mutable ShardAttributes attributes_;
};

}  // namespace genpin
