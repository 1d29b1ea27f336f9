// The gateway's half of one generation's index.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "absl/status/statusor.h"
#include "base/file.h"
#include "genpin/internal/index.pb.h"
#include "search/codes/loss_table.h"
#include "search/format/shard_guide.h"
#include "search/plan/sample.h"
#include "search/plan/sample_mask.h"
#include "search/plan/stand_ins.h"
#include "search/plan/value_spread.h"

namespace genpin {

// Thread-safe. It reads nothing from disk once it is open. Queries go through a SearchBatch.
class Searcher {
 public:
  // DATA_LOSS if the file is not the sample of `index`.
  static absl::StatusOr<std::unique_ptr<Searcher>> Open(const pb::IndexDescription& index,
                                                        const pb::SearchSettings& settings, const Path& path);
  Searcher(const pb::IndexDescription& index, const pb::SearchSettings& settings, Sample sample,
           std::unique_ptr<const LossTable> loss_table = nullptr, ShardGuide shard_guide = {});

  size_t dim() const { return sample_.dim(); }
  const Schema& schema() const { return sample_.attributes().attributes().schema; }
  uint32_t shards() const { return shards_; }
  // Of a query's first round, unless something calls for more.
  Caution first_caution() const { return first_caution_; }
  // If that is kLoose.
  const LossTable& loss_table() const { return *loss_table_; }
  uint32_t GroupsIn(uint32_t shards) const { return groups_ / shards_ * shards; }
  // Whether the generation was published with --mean-recall.
  bool lossy() const { return lossy_; }
  // Of the tiles. It is 1 unless so.
  float scanned_share() const { return scanned_share_; }
  // For a query whose share of the tiles ends at `own`.
  int16_t EndLevelFor(int16_t own) const;
  // For fitting, while no batch is planning.
  void SetReach(float share, float usual_end_level) {
    scanned_share_ = share;
    usual_end_level_ = usual_end_level;
  }
  const ShardGuide& shard_guide() const { return shard_guide_; }
  const Sample& sample() const { return sample_; }
  const ValueSpread& value_spread() const { return value_spread_; }
  UploadStandIns& stand_ins() const { return stand_ins_; }
  // For both, see SampleMask.
  void NoteTakedownsMet(size_t items) const { mask_.NoteMet(items); }
  SampleMask::Mask MaskFor(const std::shared_ptr<const IdSet>& taken_down) const {
    return mask_.For(sample_, sampled_share_, taken_down);
  }
  double sampled_share() const { return sampled_share_; }  // of the items

  // For a threshold that `wanted` items nearly always reach, and are found to.
  Sample::Goal GoalFor(double wanted) const { return {{wanted * surplus_}}; }

 private:
  uint32_t shards_;
  uint32_t groups_;
  std::unique_ptr<const LossTable> loss_table_;
  ShardGuide shard_guide_;
  Caution first_caution_ = Caution::kFirstRound;
  bool lossy_;
  float scanned_share_;
  std::optional<float> usual_end_level_;
  float surplus_;
  Sample sample_;
  double sampled_share_;
  mutable SampleMask mask_;
  mutable UploadStandIns stand_ins_{sample_};
  ValueSpread value_spread_{sample_};
};

}  // namespace genpin
