// The looks that strict queries may take at a dealt shard, and what each costs.
#pragma once

#include <span>

#include "search/dealt/strict_kernels.h"

namespace genpin {

// As LookRules they only say who visits a tile. Immutable and thread-safe.
class StrictRules : public LookRules {
 public:
  StrictRules(size_t dim, float cosine_spread);

  // Puts first the visitors that had better sweep the tile, and returns how many those are.
  size_t MoveSweepersAhead(std::span<Choice> choices) const;
  // As LookAtTile takes it, at a tile whose key is 0.
  Key KeyOf(Choice choice) const { return keys_[LookOf(choice)] | static_cast<Key>(QueryOf(choice)); }

  const LookPlan plan;
  const double sieve_margin;
  LookCosts costs;

 private:
  std::array<Key, LookCosts::kLookCount> keys_{};
  size_t sweep_block_;
  int sweep_cost_;  // for each query of a full block
};

}  // namespace genpin
