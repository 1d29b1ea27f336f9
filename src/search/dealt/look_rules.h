// Which bars and looks each kind of query gets at a dealt shard.
#pragma once

#include <memory>

#include "absl/status/statusor.h"
#include "genpin/internal/index.pb.h"
#include "search/codes/messages.h"
#include "search/dealt/kernels.h"

namespace genpin {

// All shards of a generation share one. Immutable and thread-safe.
class Rulebook {
 public:
  static absl::StatusOr<std::shared_ptr<const Rulebook>> For(const pb::IndexDescription& index,
                                                             const pb::SearchSettings& settings);
  Rulebook(const LossTable& losses, size_t dim, float cosine_spread, float mean_recall, bool small_groups);

  const LookRules& Of(Caution caution) const {
    if (caution == Caution::kExact) return exact_;
    return caution == Caution::kLoose || lossy_ ? loose_ : strict_;
  }
  // What is added to the depth of every item for that query.
  int ExtraDepthOf(const QueryHeader& header) const;
  // Under --mean-recall nothing is proved, so all groups share one rotation. But misses show in answers, so a
  // query meets the same tests in any batch.
  bool lossy() const { return lossy_; }

  const LookRules& loose() const { return loose_; }
  // These only say who visits a tile. They take the looks of that plan, by strict_looks.h.
  const LookRules& strict() const { return strict_; }
  const LookPlan& strict_plan() const { return strict_plan_; }
  // So many of the first had better sweep the tile. They ascend, and its key is 0.
  size_t StrictSweepers(std::span<const Key> visitors) const;

 private:
  bool lossy_;
  int spared_depth_;
  LookPlan strict_plan_;
  size_t sweep_block_;
  float sweep_price_;
  LookRules loose_;
  LookRules strict_;
  LookRules exact_;
};

}  // namespace genpin
