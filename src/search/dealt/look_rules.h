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
  Rulebook(const LossTable& losses, size_t dim, float cosine_spread);

  const LookRules& Of(Caution caution) const {
    if (caution == Caution::kExact) return exact_;
    return caution == Caution::kLoose ? loose_ : strict_;
  }
  const LookRules& loose() const { return loose_; }
  // These only say who sweeps a tile. The others take the looks of that plan, by strict_looks.h.
  const LookRules& strict() const { return strict_; }
  const LookPlan& strict_plan() const { return strict_plan_; }

 private:
  LookPlan strict_plan_;
  LookRules loose_;
  LookRules strict_;
  LookRules exact_;
};

}  // namespace genpin
