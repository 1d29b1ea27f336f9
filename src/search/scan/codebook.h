// What all shards of a generation share: the rotation, and the looks.
#pragma once

#include <memory>

#include "absl/status/statusor.h"
#include "genpin/internal/index.pb.h"
#include "search/codes/look_plan.h"
#include "search/codes/rotation.h"

namespace genpin {

// Immutable and thread-safe.
class Codebook {
 public:
  // While one lives, equal arguments give that same one.
  static absl::StatusOr<std::shared_ptr<const Codebook>> For(size_t dim, uint64_t seed,
                                                             const pb::SearchSettings& settings,
                                                             double miss_chance);
  // For items that --mean-recall was not fitted to. It is never lossy.
  static absl::StatusOr<std::shared_ptr<const Codebook>> Guaranteed(size_t dim, uint64_t seed,
                                                                    pb::SearchSettings settings);
  Codebook(Rotation rotation, const pb::SearchSettings& settings, double miss_chance);

  const Rotation& rotation() const { return rotation_; }
  const LookPlan& plan() const { return plan_; }
  // Under --mean-recall, misses show in answers. A query must then take the same looks in any batch.
  bool lossy() const { return lossy_; }
  // Whether a query's end level counts a tile's lag.
  bool lagged() const { return lagged_; }

 private:
  Rotation rotation_;
  LookPlan plan_;
  bool lossy_;
  bool lagged_;
};

// The time to list and test an item that has passed a look, in reads of a line.
float RowCost(size_t dim);
// Likewise, by the sieve.
float PairCost(size_t dim);

}  // namespace genpin
